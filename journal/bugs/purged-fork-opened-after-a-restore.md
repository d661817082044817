# After a restore of the catalog, a purged fork opened without its commits

**Found by** a model's study of tests that fail now and then: `a_branch_that_only_a_former_member_remembers_does_not_open_empty` failed in 2 of 45 runs.
Its scripts forced the first two cases below. The others came from listing every combination of answers, and every caller that asks for a head.

**Seen.** A fork takes commits, the catalog is backed up, the fork is purged, and the backup is restored. The fork then opened at its start or at an old LSN, with no error.

| Case | Why it opened |
|---|---|
| The members' tombstones have expired, and a former member still has one | With a tombstone, suspect disks were enough to find the members. They were not enough to call the timeline forgotten |
| A member missed the purge | It copied its stale log to the others, since the catalog's row vouched for the timeline |
| One member has a tombstone or a stale log, one is blank, and one is silent | No quorum was blank |
| The tombstones expire only after the restore | The row had been verified while they lasted |
| The fork is deleted again, and undeleted | It was kept at the end that a seal found on blank members |

**Cause.** The search opened a timeline unless it could show that it was forgotten, and remembered nothing of a purge. While a row was in doubt, an upload, a former member or a
catch-up could also begin the log anew on blank members, and so destroy the evidence.

**Fix.** One function, `old_catalog::fate`, says whether a timeline is kept, purged or in doubt. Any tombstone means purged, and a majority that has the log means kept.
Otherwise the object of its first members decides, which only a reclaim deletes. A purge is recorded in the row, as `was_purged`.

`Timeline::check_has_head` refuses both a row in doubt and a purged one. Every log handle of a controller applies it, and so do the answer to an acceptor that asks about a
timeline, and each change that keeps a branch's last state. A former member asks for a head only if most members remember the timeline.

| Considered | Why not |
|---|---|
| Count suspect disks as blank beside a tombstone | It mends only the first case |
| Let the object decide alone | A bucket that is older than the catalog would shut live branches, and each timeline would cost a read |
| Delete the branch at once | Its past may still be forked, and the name may be due to a later timeline |

**Cost.** None in ordinary use. After a restore, a branch that is in doubt can be deleted only with `--purge`, and a purged one cannot be restored, only forked.
A purged timeline whose tombstones have expired no longer holds up healing or a drain. The row keeps `unverified_generation`, so an earlier release treats it as before.

**Left open.** Once the tombstones have expired, two purges leave no trace at all if nothing was uploaded and no member missed them. One is that of a fork whose first writer came after the backup,
which opens as the backup has it. The other is one whose reclaim had deleted the log and nothing else when the catalog was lost, if no controller searches for a day.

**Tests.** `old_catalog::fate::tests` in the consensus crate, `control_plane::purged_forks`, and `a_timeline_that_may_be_purged_is_vouched_for_to_no_acceptor_and_no_writer`.
