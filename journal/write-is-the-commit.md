# Postgres's write of its log is the quorum commit

## The problem

A client may hear "committed" only after a majority of acceptors have flushed the record. Postgres
is [not patched](stock-postgres-on-fuse.md), so the wait has to be one that it already makes.

## Options

1. **Synchronous replication**, with the acceptors posing as standbys. Postgres commits locally
   first and waits afterwards, and if that wait is cancelled it reports success with a warning. So a
   client could be told of a commit that no acceptor has. Rejected on paper.
2. **Hold Postgres's `fsync`** of the log. That is a second request to the mount for each commit: a
   prototype made 856 and 4,759 transactions a second with 1 and 8 clients, against 1,029 and 6,147
   when the write itself was held.
3. **Hold every write of the log** until a majority has it. Nothing can cut that wait short: in the
   prototype no cancel, timeout or `SIGTERM` made `COMMIT` return. But Postgres also writes its log
   merely to make room, and a bulk load there took 7.4 s.
4. **Hold only the writes that complete a record on which Postgres may act.** The same load took
   4.5 s. Chosen.

All figures are from the throw-away prototypes, which had a local disk in place of acceptors.

## What follows from it

Postgres's own flush position now overstates what is saved, so Silt never uses it. And a mistake in
the list of records would lose a commit. The prototype listed the records that must wait.
`wal/waiting.rs` lists those that need not, so one that was overlooked costs only time.

A write cannot fail gracefully. In the prototype, crash recovery from local files brought back a
commit whose flush had failed. So a compute whose write fails is thrown away with all its files.
