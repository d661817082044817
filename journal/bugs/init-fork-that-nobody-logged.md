# An init fork that nobody logged

**Seen.** The fuzzer, with seeds 1931083992 and 1931083998. On Postgres 16 and later, an insert into an unlogged table with a bloom index failed
after a fork or a kill: `could not read blocks 0..0`.

**Cause.** From 16 on, bloom fills its init fork through `GenericXLog`, which writes no record for an unlogged relation. The page is only in shared
buffers. Stock Postgres saves it at the next checkpoint. Storage learns of pages only from the WAL, so it had an empty init fork, and reset the index to that.

**Fix.** The library notes each `_init` file that a transaction makes. Before the commit or the `PREPARE` it copies the fork's pages from shared buffers,
and calls `log_newpage` for each that has no LSN. Going by the file covers every statement and every kind of index. An aborted subtransaction has removed its files by then.

**Considered.**

- Logging the page when Postgres writes it out. That is after the commit, so a fork in between would still lack it.
- The object access hook. It tells of new objects, but `TRUNCATE` and `REINDEX` make only new files.
- `log_newpage_range`. It needs a relation cache entry, and would log every built-in index's pages a second time.

**Cost.** Other transactions look at an empty list in their own memory. None gains a round trip. Postgres 15 writes some init pages to their files before it
logs them, so those have no LSN and are logged twice, without their empty middle.

**Not covered.** An extension that logs an init page and then changes it without a record. We know of none.
