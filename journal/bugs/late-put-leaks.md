# A put that lands after a purge can stay

**Open.** A reclaim deletes a timeline's objects, and sweeps once more a minute later if it had uploads. What lands after that stays until its
tenant is purged, or for good if that has happened, unless a page server reports the upload. Late editions and overflow are swept.

**Why it is not fixed.** A late `first-members/` object looks just like that of a fork which an old catalog lacks, and
[whose objects must be kept](forgotten-fork-was-swept.md). To tell them apart takes a record of every purged timeline for as long as a put
can be under way. That has no bound, and the record is no smaller than this object. Nor can the controller that puts it look for the row afterwards and take it back:
a late put is one that it has given up on, or did not outlive.

**Test.** `first_members_that_are_put_after_a_reclaim_are_deleted`, expected to fail.
