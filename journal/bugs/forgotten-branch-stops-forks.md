# A timeline that only an old catalog remembered stopped all new forks

**Seen** by the promise check. A fork was reclaimed after a backup of the catalog, then all three acceptors' disks were replaced, and then
the backup was accepted. No new fork of any tenant got a first writer: "are on new disks". Branches that had been written worked.

**Cause.** No acceptor has that timeline, so it can neither move nor be reclaimed. Its seats on the earlier disks keep the present ones
[doubtful](first-write-on-stand-ins.md) for good.

**Fix.** A timeline with neither a name nor a pin no longer makes a disk doubtful, or keeps another from moving. Nothing can bring it back, in
the old catalog or the lost one, and a reclaim that had finished sooner would have left the same state. A branch that can be undeleted, or has forks, still counts.

**Tests.** `a_timeline_that_nobody_can_reach_keeps_no_fork_from_its_first_acceptors`, `a_timeline_that_nobody_can_reach_keeps_no_other_from_moving`.

**Cost.** Up to two more reads of the catalog for each such timeline, when a doubtful disk is checked. `silt rescue` still lists it, and it
still counts in `timelines_on_other_disks`.

**Also.** Only a hundred seats were listed, so that many such timelines still kept a disk doubtful. If none of those counts, all of the node's seats are now read, at each check. So they no longer guard against stand-ins, just as fewer do not.
Test: `nor_do_more_than_a_hundred_and_they_hide_none_that_can_be_reached`.

**Held**, by a second reading: an undelete (its pin is put with the end, and a purge conflicts with it), a fork, reader or export in flight (each conflicts with the end of
the timeline or the descendant that it goes through), and the two reads (an end is final, and pins are read after it).

**Tried, and undone.** A row said whether its `first-members/` object was due. If that was missing, and the timeline had no other object, the search for its
WAL dropped its seats on replaced disks. That cured the case above. But it shows only that the timeline is gone, not that the present disks are real. If every written
timeline in the backup had been purged, no seat was left: stand-ins took a first commit, which went with them when the volumes came back. Without the change that start is refused:
`an_old_catalog_takes_no_commit_on_stand_ins_though_all_that_it_placed_is_reclaimed`.
A catalog that never had a seat on the earlier disks lacks this guard anyway, and has only [the check of mount points](stand-ins-in-turn.md).

**A branch that was purged after the backup** looks like one whose commits are on volumes that are not mounted yet. But if its row says that its `first-members/` object was stored, and that is gone,
it was reclaimed. Such a timeline now casts no doubt on a disk on which the WAL of another has been found. It keeps its seats, and nothing is deleted on that evidence.
A lasting record of each reclaim would prove no more, and leave an object for every run. The cost is one get for each such timeline when a doubtful disk is checked.

The wait stays where no other WAL is on the present disks, since they may be stand-ins, and where the backup does not show that the object was stored. A rescue ends it.
Tests: `a_branch_that_only_an_old_catalog_remembers_keeps_no_fork_from_starting`, `forks_start_once_a_branch_that_only_an_old_catalog_remembers_is_rescued`.
