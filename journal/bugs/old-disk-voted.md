# An old copy of a disk voted without catching up

**Seen.** With one acceptor down, another came back on an old copy, beside the first, while the third was away. The
branch opened without 20 acknowledged commits. In the same way a deposed writer committed again.

**Cause.** "No witness knows a later mark" counted as proof that a disk is current. But marks reach witnesses after the
acknowledgement, so no such witness can close the hole.

**Fix.** A start is suspect until the acceptor has heard every other member and caught up with them
([the rule](../../docs/internals/log.md#lost-and-old-disks)). A file in `/dev/shm` sees every sequence before a reply does, which
spares a restart of the process alone. Hearing the peers is not enough by itself: a reply from before the start may complete
a quorum afterwards. Epochs close that.

**Tests.** The simulation's `old_disks_that_nobody_notices_lose_nothing` and the model's
`an_old_disk_that_nobody_notices_loses_no_commit`, which both find the bug when it is planted; `sockets/recovery.rs`;
`an_old_disk_that_no_witness_exposes_loses_no_commit`; the runbook's drill.

**Cost.** Availability: a machine that restarts, even cleanly, while another member is down stops that timeline until the other
returns. A power cut and a dead machine need `silt node vouch`. A suspect start reads every peer's index, and keeps a row for each
timeline that has moved or was deleted, even if it never was a member. Acceptors greet each other four times a second, each sync
writes 8 bytes to memory, and statuses are a little longer. The disk's format is unchanged.

A machine that is resumed with its memory makes no start, and is [caught in another way](resumed-with-its-memory.md).
