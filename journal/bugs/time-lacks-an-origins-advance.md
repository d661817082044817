# A time lacks an origin's advance

**Open.** Found by a model's outside test of the operator's tools.

**Seen.** A fork, a restore or an export at a time after `pg_replication_origin_advance` has the earlier progress.

**Cause.** The call writes no commit record, and a time means the last commit by then.

**Not tried.** Its record could count as a commit. A time would then also show an advance whose transaction had yet to commit its rows, and the client would skip them.
