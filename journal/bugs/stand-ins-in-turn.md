# Stand-ins that take over in turn hold the only WAL

**Open** where an acceptor's mounts do not show that its volume is missing.

**Seen.** An acceptor starts without its volume, and all WAL moves to the directory under the mount point. Then a second does the same. When both
volumes are mounted at once, the branches are stranded. They return with the directories. If those are gone, so are commits that only they had.
Of five acceptors, two that held no WAL yet did the same to new forks, with no move.

**Cause.** The cluster saw just what it would see if two disks were replaced, which must heal with no operator.

**Fix.** The file system can tell them apart. The catalog records [where each acceptor's disk lies](../../docs/internals/acceptor.md#missing-volumes),
and an acceptor that finds itself under that mount point exits. The mount point alone would not do: a container or a systemd unit may have the
directory bound to one either way. So the path within the file system counts too. A disk that was moved there, or that timelines
count on, is let in, or the runbook's way back from stand-ins would be closed.

**Tests.** `acceptors_that_start_without_their_volumes_in_turn_take_no_wal_needs_root`,
`a_stand_in_is_refused_once_a_controller_starts_but_not_an_empty_volume_needs_root`,
`under_its_volume_an_acceptor_may_have_only_a_disk_that_was_moved_or_holds_wal`, and those of `MountedPath`.

**Cost.** Its branches run on two acceptors until the volume is mounted, or a spare takes over. To give up a volume, an operator changes `--dir`,
or removes the node. A start makes two more calls to a controller, and that of a new disk waits up to a second for one. A new row, `volume/`.
The same refusal meets a directory that left its volume on purpose, if its disk is also empty, given up, or newer than an accepted old catalog.
`silt up` then fails as a whole. It also meets a bind mount or a subvolume that replaces a whole file system. All of these look like a missing volume:
the mounts, the disk and the catalog are the same, and only the operator's intent differs. So this false refusal is **open**, and
`an_empty_directory_that_is_meant_to_replace_a_volume_is_let_in_needs_root` is expected to fail.

**The fix's own bug.** Until a new disk was registered, its node was up with the former disk's `timelines_on_other_disks`, which is 0, and so
told an operator to go on. Test: `an_acceptor_that_is_up_on_an_unregistered_disk_counts_the_timelines_on_its_former_one`.
That held in a real cluster whose status was polled during a swap: the node was first up with its former disk's timelines counted.

**Left.** Nothing is recorded before this version's first start. And a blank disk on the same mount point, or an empty directory on the same
file system, is exactly what a replaced or emptied disk looks like. To refuse it would break the promise that an empty disk heals by itself.
No fix is left to try. Until the volumes return, the history is step for step one in which two disks were replaced in turn, whatever is
compared: a file system's id differs in both, and before this version's first start no record exists in either. There the WAL must move, and commits must be
acknowledged by the two new disks alone. To take both away at once is then to lose a majority, and the branch can only wait for them, as it does.
`volumes_that_return_together_after_stand_ins_took_over_in_turn_serve_their_branch` renames directories, and is expected to fail.
The [way back](../../docs/runbook.md#siltquorumlost) is tested by `the_runbook_s_way_back_from_mounting_all_volumes_too_fast_loses_nothing`.
That test failed once, since the runbook began again too early: the first two to return can move the WAL onto the disk that the third was
last seen on. Both now wait until no timeline counts on another disk. The test reads those counts only once the controller has logged each new disk.
An operator instead sees the node down, then up, and then reads its count. Under `silt up` that takes the API, since `silt status` never shows a stopped process as down.
The runbook and its drill now say so at each step, and
`the_runbook_s_way_back_needs_no_look_at_a_controller_s_log` goes that way.
