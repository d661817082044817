# A stop forgot the progress of replication origins

**Seen.** By a model's outside check of reported limits, on 0.2. A client that kept its place in a replication origin found NULL after a clean stop, and applied its changes twice.

**Cause.** Ingest ignores origins, and the library drops the checkpoint's file of them.

**Tried, and undone.** Ingest followed commits, aborts, prepares and the origins' own records in one new value, and a start made the file from it.
A model's review of that fix found that a new origin could inherit a dropped one's progress for good, so that its client would skip changes.
Postgres logs a drop only for an origin that has state in memory, and a compute of 0.2 starts with none. Ids are reused, and a commit never lowers the progress.

**Open.** A fix must follow origins only in the WAL of computes that were given the file, and distrust the value after any start or ingest by 0.2.
A filter by `pg_replication_origin` would miss a drop and a create that both ran on 0.2. A file that is saved at a clean stop would be stale after a kill, and in a fork.

**Test.** `scripts/open-bugs/stop_forgets_replication_origins.py`.
