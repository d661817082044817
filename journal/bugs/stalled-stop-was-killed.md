# A restore, a deletion or a rotation killed a slow stop, and its unlogged rows

**Found by** a model's audit of the known issues.

**Seen.** A checkpointer was paused for 45 s beside a password rotation. Afterwards 0 of 1,000 unlogged rows were left.

**Cause.** These changes [killed a stop that made no progress for 30 s](stops-that-became-crashes.md), so that no role could prevent them.

**Fix.** A stop with unlogged rows is never killed for them. A rotation and a tenant's deletion need only the sessions to end, which a stop begins with, so they succeed. A restore or a
branch's deletion stays recorded, fails with the cause, and takes effect once the compute has stopped. `silt compute stop --kill` gives up the rows and lets it finish.

| Also weighed | Why not |
|---|---|
| Stop the compute before the change is recorded, so that a failure changes nothing | a client can wake the branch in between, so the recorded change must cope with a stall anyway |
| Have a tenant's deletion wait too | built first, but no kill reaches a tenant that is being deleted |
| An option `--kill` for each command | the kill exists, and already reaches a branch in the middle of a change |

**Cost.** A role that holds up a shutdown delays the restore or the deletion of its branch until somebody kills the compute.

**Not covered.** The end of a host's process, after ten minutes, and the move off a broken host, after 30 s, still kill such a stop.

**Test.** `no_change_kills_a_stop_that_has_unlogged_rows_to_save`.
