# An undelete voided a branch's read-only URLs

**Showed** as "password authentication failed" after an undelete.

**Cause.** Such a password derives from the timeline's id, and a deleted branch is kept on a new timeline.

**Fix.** An undelete records which timeline the new one continues, in an appended field of the branch's row, and
passwords derive from that.

**Test.** `read_only_passwords_outlive_undeletes_and_no_reset`.
