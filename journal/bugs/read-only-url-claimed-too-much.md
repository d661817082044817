# A read-only URL claimed more than it showed

**Seen.** By a model's outside test of clients. `pg_last_wal_replay_lsn()` lay 120 bytes beyond the URL's LSN, past a commit that it did not show.
And `COPY ... TO` of an unlogged table, at an LSN of a running branch, succeeded with none of its rows.

**Cause.** Postgres reports the end of the made-up checkpoint that it starts from. And an unlogged table that no stop has saved shows its init fork; only the planner refuses it, and `COPY` has no plan.

**Fix.** A standby's backend that sets up a call of that function gets the library's in its table of built-in functions. Opening a reset file fails on a standby, as it does on a stock one.

**Not chosen.** Laying the checkpoint before the LSN: pages would then be newer than the WAL's end.

**Cost.** One page of that table stays writable in such a backend. `pg_control_checkpoint()` still shows the made-up checkpoint.

**Tests.** `compute/read_only.rs`.
