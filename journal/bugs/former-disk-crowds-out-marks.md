# The marks of a former disk left no room for those of the new one

**Seen.** In a test of the list of marks, not in a cluster. A peer that held 16 marks of a node's former disk kept none of its new one, whose sequence
was lower. So it could not have exposed an old copy of the new disk until the date had caught up.

**Cause.** A peer kept the 16 highest stretches of a node, trusting that sequences follow the date. After a start with the date ahead they do not,
and with [random jumps](late-witness-is-outrun.md) each later start begins another stretch. Starts that come more often than every 36 s also take it ever further ahead.

**Fix.** The limit of 16 is for each disk. A node has room for 32, and beyond that the lowest mark of another disk goes.

**Test.** `former_disks_with_higher_sequences_leave_room_for_the_present_one`.

**Cost.** Up to 16 more marks for each peer, on disk and in calls. While a former disk is ahead, its marks are written again with each hint of the new one's.
