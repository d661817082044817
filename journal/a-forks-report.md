# A fork's report

**Problem.** A run told a reviewer only its exit code. The fork's WAL says exactly what it did, but acceptors drop WAL after three minutes or 128 MiB, and a test suite takes longer.

## Where the counts come from

| Option | Outcome |
|---|---|
| `pg_stat_user_tables` | It counts rolled-back rows, and forgets dropped tables and crashes |
| Compare the pages that the fork wrote | Pruning and rewrites erase the evidence |
| Archive every fork's WAL, and count on request | Exact, but doubles what a long-lived fork stores, for those who never ask too |
| Count only if asked when the fork is made | `silt branch report` would fail for any other fork |
| **The host counts as it checks each record, and stores a tally when the compute stops** | Chosen. It has decoded the record anyway. A deleted fork's tally is never sent |

A stored tally ends where the writer's WAL is known to be saved, and is dropped if it has a later commit. So tallies never overlap. The controller counts any gap from the acceptors with the same code,
or says that it cannot. Periodic saves were left out: a tally in mid-life would need all open transactions too.

## From files to tables

Records name files, and a table changes its file at each rewrite and `TRUNCATE`. Looking files up at the fork and at the head misses those in between, which one Alembic transaction already makes.
So the counter follows `pg_class`. An insert there has the whole row, and its `relrewrite` marks a rewrite, whose inserts are copies until the transaction deletes that row.
An update logs only the changed bytes, so the counter follows the row from slot to slot, and the controller reads one page for each truncated table, however often it was truncated.

## Timing locks

The plan was to stamp a lock's record when the host receives it, or to use the acceptors' dates. Both are wrong: after `begin; lock table t; select pg_sleep(3); commit` the record arrives with the commit.
So the library notes the time and the WAL's position before each utility statement and after each wait for a lock, and the host takes the last note before the record.
Sampling `pg_locks` would also see weaker locks, but needs a session beside every run.

## Statements without writing

`pg_stat_statements` needs `CREATE EXTENSION`, even if that is rolled back, so each report would have added to the WAL that it reports. In the host's own sessions the library points
the built-in `json_to_recordset`, whose caller declares the columns, at the extension's function.

## The schema

Read-only computes had a `pg_control` of their own, so each threw away a spare and restocked with its own kind. Reports would thus have slowed the runs that ask for none. They now take the writers' spares.

`pg_dump` on the host would parse a hostile server outside a sandbox, and its cost follows the whole schema. The controller instead gets from each side a hash of the `xmin`s of each object's catalog rows,
and has only the objects defined whose hashes differ. A catalog without wording of its own is shown as its row, so no kind of object is missed. The hashes still scan the catalogs of a changed database.
