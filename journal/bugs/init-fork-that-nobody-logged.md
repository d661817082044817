# An init fork that nobody logged

**Seen.** The fuzzer, with seeds 1931083992 and 1931083998. On Postgres 16 and later, an insert into an unlogged table with a bloom index failed
after a fork or a kill: `could not read blocks 0..0`.

**Cause.** From 16 on, bloom fills its init fork through `GenericXLog`, which writes no record for an unlogged relation. The page is only in shared
buffers. Stock Postgres saves it at the next checkpoint. Storage learns of pages only from the WAL, so it had an empty init fork, and reset the index to that.

**Fix.** The library notes each `_init` file that a transaction makes. Before the commit or the `PREPARE` it copies the fork's pages from shared buffers,
and calls `log_newpage` for each. Going by the file covers every statement and every kind of index. An aborted subtransaction has removed its files by then.

**Considered.**

- Logging the page when Postgres writes it out. That is after the commit, so a fork in between would still lack it.
- The object access hook. It tells of new objects, but `TRUNCATE` and `REINDEX` make only new files.
- `log_newpage_range`. It needs a relation cache entry.

**Cost.** Other transactions look at an empty list in their own memory. None gains a round trip. The init pages of built-in indexes are logged twice, without their empty middle.

**Pages with an LSN** were at first passed over. A model's review of the known bugs showed that an extension could log an init page and then change it without a record.
None is known, so `every_init_page_is_logged_as_its_transaction_commits` checks only that storage has each page as of the commit.
