# The model on cramped disks waited for uploads that nobody made

**Seen.** `every_read_matches_the_model_when_disks_are_cramped` failed in CI, and its seed 26 in about one run of a thousand:
a branch stayed unreadable, because its owner could not flush.

**Cause.** Other timelines' spilled layers had used up the disk's share. A page server's housekeeping uploads those once the share
is half full. The model only repeated its read.

**Fix.** On cramped disks the model uploads them too, after each twenty refusals, and only while an owner on that server is
behind. A first version always did, which could have hidden a reader that is stuck. Seeds, checks and the limit on attempts are unchanged.

**Test.** The same one. Seed 26 then passed 1,999 times. It met the stall once, and the first such upload ended it.

**Cost.** The model's relief always wins the claim, and does not wait for the share to be half full, so there it is kinder than a real server.
