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

## How a fork knows

A fork of a changed parent should stop it first, or name its empty tables, and no other fork may wait for that check.

| Option | Verdict |
|---|---|
| Ask the parent's host, or a page server, beside the acceptors | Every fork would wait for the slower of the two, and for a silent one |
| A mark in the catalog, from the host's reports | It comes too late for a script that fills a table and forks at once, and no commit may wait for a controller. Chosen only for forks of the past |
| **The acceptors pass on the writer's word** | Chosen for the head. They already do so for asynchronous commits, and the word arrives with the record itself |

That word is the two highest bits of the number that names the last asynchronous commit. A field of its own would have needed a second version of the compact
messages. Acceptors keep the greatest number, so "saved" is a third state above "changed".

A client that has just closed its connection still has a backend for a moment. A fixed wait for that would slow every fork of a busy parent, so the host polls its
copies of the sockets, and waits only if all clients have hung up.

## Not covered

- A fork by time, or at an LSN that acceptors cannot vouch for, goes without the warning [until a controller has heard](bugs/fork-of-the-past-lacked-its-warning.md)
  of the timeline's first change. So does a fork of a crashed branch that the acceptors have forgotten, whose own tables are empty too.
- A third party's function in C that changes a page with no transaction ID. The library knows those of `pg_surgery` by name.

## Cost

A branch with no unlogged relation pays two loads from shared memory for each statement, and two look-ups in the catalog cache for each `nextval`. Otherwise, until the first change, each backend that writes scans `pg_class`
once, and each commit makes two look-ups for each unlogged table and sequence. The first change waits for one more quorum round.

## A wrong guess

A marker's stored value had to keep its two fields below cluster version 7. The first version did that by overriding `Item::encode`, and its unit test passed.
But ingest serializes items itself, and so wrote a third byte, on which computes of 0.3 could not start. The check of a rolling upgrade found it. The field is now
skipped by its `serde` attribute, which every encoder heeds.
