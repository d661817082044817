# The model on cramped disks waited for uploads that nobody made

**Seen.** `every_read_matches_the_model_when_disks_are_cramped` failed in CI, and its seed 26 in about one run of a thousand:
a branch stayed unreadable, because its owner could not flush.

**Cause.** The spilled layers of three timelines that belonged to other servers had used up the disk's share. In a cluster the controller
has their owners upload them, and the page server's housekeeping then lets go of its copies. The model only repeated its read.

**Fix.** On cramped disks the model does both, after each twenty refusals, and only while an owner on that server is behind.
As in a page server, housekeeping takes only timelines that are behind, or all once the share is half full, and it cannot claim one that
belongs elsewhere. Seeds, checks and the limit on attempts are unchanged. Two earlier versions were kinder than a real server: both always
won the claim, and the first would have helped a reader that is stuck by itself.

**Test.** The same one. Seed 26 met the stall once in 344 runs, and the first relief ended it; 1,343 seeds never met it. So it was also run
with no overflow at all, and a relief after every second refusal: 610 seeds passed, of which 609 needed reliefs.

**Cost.** None.
