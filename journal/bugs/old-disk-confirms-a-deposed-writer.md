# A deposed writer was confirmed beside an old disk

**Seen.** Seed 224209 of the simulation of old disks failed with "a deposed writer had its term confirmed". No lower seed did.

**Cause.** Members that are behind count if all three answer, since only one can be old. But the writer kept an answer from one old
disk, which then caught up, and added one from a second that had gone back since. Commits are counted by the same rule.

**Fix.** The answer of a member that is behind counts beside another such only if it knows that one's epoch.

**Test.** `an_old_disk_confirms_no_deposed_writer`.

**Cost.** After two machines restart, a quorum may take one more round of answers.
