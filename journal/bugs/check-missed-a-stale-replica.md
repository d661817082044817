# The check of the promises missed a replica that admitted sessions at once

**Showed** as a failure of `make planted-bugs` for `replicas-admit-at-once`.

**Cause.** A replica that keeps up has replayed a commit sooner than a new session can log in and ask. The fault `slow` stops a whole host, and so delays the login too.

**Fix.** One client holds a lock on a replica that its replay needs, for 1.5 s, and audits through a new session meanwhile. The checker is unchanged.
That alone missed the bug twice on a machine with a load of 150 to 200 on 32 cores, where a login outlasts the lock. So `make planted-bugs` uses `--disasters paused-replica`, which has no timing:
it calls `pg_wal_replay_pause`, commits, and audits through a new session before it resumes. That cannot run among the faults. One that ended the pausing session would leave replay paused,
and the host would end a sound replica after 30 s.

With `--disasters old-catalog`, the check also never ran `silt catalog release`, so that cleanups stayed refused. It does now, as the runbook says.
