# Storage's copy of a database differed from Postgres's

**Found by** a model's outside tests of writes and of pages.

**Seen.** A database made with `STRATEGY FILE_COPY`, from a session in its template, took commits. After a stop, and in forks, no login
to it succeeded: a page of `pg_class` failed with "the page has no slot". And after a failed `ALTER DATABASE ... SET TABLESPACE` the
next try was refused or left pages unreadable, while a fork just after a good one kept the old files.

**Cause.** Postgres copies files as its checkpoint wrote them, and storage copies pages as of the record. In between, the copying session
opens `pg_tablespace`. If that entry of its cache is invalid it reads `pg_class`, and may prune a page. Postgres's copy then pruned the page
again, and named slots that storage's no longer had. A move removes its failed copy without a record, and does not flush the record that removes the old directory.

**Fix.** In `CREATE DATABASE`, the library has Postgres write a database's buffers whenever it opens one of its directories.
In a move, it logs and flushes each removal of a directory (`preload`, `calls/databases.rs`). `WAL_LOG` logs its pages, and
no session can move its own database, so neither has the first fault. Ingest and the formats are unchanged.

**Stored copies.** Their pages have the same live rows as Postgres's had, so those that replay need nothing. One that fails is replayed again with its
trimmed slots put back as unused (`postgres`, `legacy/pruned_copies.rs`), which after the copy's own pruning gives Postgres's page.
An insert behind such slots is accepted only in files with a catalog's first number, since in a table a gap may be a lost row. So a copy stays
unreadable if its template's catalog had been rewritten, as by `VACUUM FULL`, and it inserted into that very page before pruning it.

**Weighed, and not built.** Logging every copied page would give `FILE_COPY` the WAL of `WAL_LOG`. Copying as of the checkpoint lacks pages that were written later,
and would make page servers of two releases disagree. Refusing to copy the session's own database refuses ordinary use.

**Cost.** A few passes over the buffers' headers for each copied directory, and one more flush of WAL for a move.
A crash between a move's copy and its last record still leaves a directory behind, as on stock Postgres.

**Tests.** `compute/file_copies.rs`, and `a_catalog_page_that_an_earlier_release_copied_pruned_takes_the_records_of_the_unpruned_one`.
