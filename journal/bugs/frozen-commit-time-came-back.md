# A frozen commit's time came back

**Seen.** By a model's outside test of other testers' leads, on 0.2. After a freeze of every database, `pg_xact_commit_timestamp` gave NULL, and after a clean stop the true time again.

**Cause.** Postgres logs the new oldest commit time only if it can remove a file. Otherwise only checkpoints have it, and ingest did not take it from them.

**Fix.** It does, as for the oldest transaction. It costs nothing.

**Test.** `a_commits_time_that_a_freeze_has_dropped_stays_away`.
