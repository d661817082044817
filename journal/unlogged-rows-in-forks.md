# When a fork has its parent's unlogged rows

**Problem.** Saved unlogged pages counted only while a stop's marker was the last record, and every start writes a checkpoint. So
[one `SELECT 1` on the parent](bugs/read-emptied-a-forks-unlogged-tables.md) emptied the next fork's tables. The rows should count until the first change.
But Postgres logs no such change, and has no hook where it dirties a buffer.

## How the first change is noticed

| Option | Verdict |
|---|---|
| The library sees a write to the file | Too late: the change is visible from shared buffers long before |
| `pgBufferUsage`, or dirty buffers that are not permanent | A read that sets hint bits dirties them too, and a buffer that is dirty already is not counted again |
| The executor's result relations | Misses rows that are routed to an unlogged partition, identity columns and `COPY`. The structures differ in each version |
| The transaction's counters in `pgstat` | They depend on `track_counts`, and miss sequences |
| `GetLockStatusData` at each commit | Complete, but it takes every partition of the lock table, for as long as nothing unlogged changes |
| **`LockHeldByMe` for each unlogged table and sequence** | Chosen. Whatever changes rows holds its lock until it ends, and the look-up is in the backend's own memory |

Only what is committed can make a fork wrong, so tables are checked at the commit, and a test suite that rolls back voids nothing. The options were weighed by
reading Postgres's source, and none was timed.

## Traps

- **The list of relations must be older than the transaction's own DDL.** Read at the commit, it would lack a table that the transaction has dropped, and
  stay wrong if that commit then failed. So it is read before the first statement that may write. A backend that only reads never scans `pg_class`.
- **A transaction that an earlier compute prepared** can make an unlogged table appear without any lock of ours. Its `COMMIT PREPARED` counts as a change.
- **A vacuum changes no answer, but must count.** It raises `relfrozenxid` in place, before any commit. A fork would have that with the saved, unfrozen
  pages, and its own vacuum would fail. Autovacuum passes no hook before then, but every vacuum first asks for its table's length. `ANALYZE` does too, under
  the same lock, and only `PROC_IN_VACUUM` tells the two apart. That costs the library one offset in `PGPROC`.
- **`pg_sequences` takes the lock of `nextval`.** So a sequence's lock counts only in a transaction that has set up `nextval`, `setval` or a write.
- **A stop saves pages that only a read has changed.** Half of them, beside older ones, need not be consistent, so the host logs a change first. To skip
  them would be cheaper, but a change that the library had missed would then be lost from the branch itself, and not only from a fork.
- **A crash leaves no record.** The next compute knows it by WAL of its own timeline that does not end in a marker. A fork at that same LSN has the rows, which
  its parent did have there. To empty them too, the catalog would have to say so, and one LSN would show two states.

## Not covered

- Functions for superusers that change a page and release their lock at once, such as those of `pg_surgery`. A fork has the page as it was saved.
- Another session can read an unlogged sequence's new value in the moment between a draw and the drawing session's next reply.

## Cost

A branch with no unlogged relation pays two loads from shared memory for each statement. Otherwise, until the first change, each backend that writes scans `pg_class`
once, and each commit makes two look-ups for each unlogged table and sequence. The first change waits for one more quorum round.
