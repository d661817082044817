# A timeline that only an old catalog remembered stopped all new forks

**Open** for a timeline that an earlier release first wrote, or that a rescue made for a tail.

**Seen** by the promise check. A fork was reclaimed after a backup of the catalog, then all three acceptors' disks were replaced, and then
the backup was accepted. No new fork of any tenant got a first writer: "are on new disks". Branches that had been written worked.

**Cause.** No acceptor has that timeline, so it can neither move nor be reclaimed. Its seats on the earlier disks keep the present ones
[doubtful](bug-first-write-on-stand-ins.md) for good.

**Fix.** A timeline with neither a name nor a pin no longer makes a disk doubtful, or keeps another from moving. Nothing can bring it back, in
the old catalog or the lost one, and a reclaim that had finished sooner would have left the same state. A branch that can be undeleted, or has forks, still counts.

**Tests.** `a_timeline_that_nobody_can_reach_keeps_no_fork_from_its_first_acceptors`, `a_timeline_that_nobody_can_reach_keeps_no_other_from_moving`.

**Cost.** Up to two more reads of the catalog for each such timeline, when a doubtful disk is checked. `silt rescue` still lists it, and it
still counts in `timelines_on_other_disks`. A hundred of them on one node still keep its disk doubtful.

**Held**, by a second reading: an undelete (its pin is put with the end, and a purge conflicts with it), a fork, reader or export in flight (each conflicts with the end of
the timeline or the descendant that it goes through), and the two reads (an end is final, and pins are read after it).

**Then.** A branch that was deleted only after the backup has a name there, and its tombstones went with the disks. But a reclaim deletes its
`first-members/` object, which is put before any writer starts. Earlier releases did not all put one, so the row now says whether it is due. If it is
due and missing, and the timeline has no other object, then it was reclaimed or never written. The search for its WAL then drops its seats on disks that were
replaced, and nothing else: that branch alone stays unavailable, and is seated again if it is found. A timeline in doubt gets no such object any more,
or a start that the backup had recorded could put it back.
Tests: `a_branch_that_only_an_old_catalog_remembers_keeps_no_fork_from_starting`,
`a_doubted_timeline_awaits_its_disks_unless_object_storage_shows_that_it_has_no_wal`,
`an_old_catalog_starts_no_fork_on_stand_ins_while_a_live_branch_awaits_its_volumes`.
It costs a byte at the end of a timeline's row, and a GET and a listing for each failed search that meets a replaced disk.

**Left.** Without that mark in its row, a purged timeline looks like one whose commits are on volumes that are not mounted yet. Two ways were weighed and not built.
A lasting record of each reclaim would leave an object for every fork that ever was, though a purge must leave none. To ignore every timeline in doubt would let
[stand-ins take first writes](bug-first-write-on-stand-ins.md) whenever an old catalog is accepted.
`a_reclaimed_timeline_that_an_earlier_release_first_wrote_keeps_no_fork_from_starting` is expected to fail, and
`forks_start_once_a_branch_that_only_an_old_catalog_remembers_is_rescued` tests the way out.
