# The model on cramped disks waited for uploads that nobody made

**Seen.** `every_read_matches_the_model_when_disks_are_cramped` failed in CI, and its seed 26 in about one run of a thousand:
a branch stayed unreadable, because its owner could not flush.

**Cause.** Other timelines' spilled layers had used up the disk's share. A page server's housekeeping uploads those once the share
is half full. The model only repeated its read.

**Fix.** On cramped disks the model uploads them too, after each twenty refusals. Its seeds, checks and limit on attempts are unchanged.

**Test.** Seed 26 then passed 3,721 times. It met the stall once, and the first such upload ended it.

**Cost.** None.
