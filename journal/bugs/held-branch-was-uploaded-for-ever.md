# A deleted branch was uploaded without end while deletions were held

**Found by** a model's review of the fix for [an old catalog's deletions](old-catalog-deleted-later-data.md).

**Problem.** Ten deleted branches caused 241 failed uploads in 20 s, and their WAL stayed on the acceptors.

**Cause.** The hold kept the log, so acceptors asked for uploads. The controller refused each, as if the reclaim were under way.

**Fix.** It confirms the uploads of a timeline that the hold covers. Not starting them would have left the WAL on the acceptors' disks.

**Test.** `a_deleted_branch_is_uploaded_while_deletions_are_held`
