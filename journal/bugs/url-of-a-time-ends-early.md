# A time's URL ended within the history window

**Found by** a model's outside test of the core.

**Seen.** On a branch that had long been idle, the read-only URL of a recent time was soon refused as "not kept". A new URL of that time worked.

**Cause.** The URL named the last commit before the time, and the horizon passes that for the end of an upload.

**First fix.** The URL named the end of the last upload before the time, if no commit lay between. It then showed what was done outside transactions since the commit, and a fork of the time did not.
Another outside test saw a sequence's `last_value` of 33 against 1.

**Fix.** A time means [the last record that was surely saved](../a-time-is-the-last-saved-record.md), for URLs and forks alike. While a time is within the window, the horizon goes no further than the last upload before it, and so does not pass that record.

**Rejected.** A horizon that stops at a commit would never free what an idle branch vacuumed or rolled back. Waking an old URL at a later LSN would change what the URL of an LSN shows.

**Cost.** None. Fetching the URL takes fewer reads than after the first fix.

**Tests.** `the_present_time_works_after_the_last_commit_has_left_the_window`, `a_time_has_the_records_that_no_commit_followed`.
