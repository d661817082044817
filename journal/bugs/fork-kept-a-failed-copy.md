# A fork kept the files of a `CREATE DATABASE` that had failed

**Found by** a model's review of the fix for [copies of databases](file-copy-stored-other-pages.md).

**Seen.** In a fork made just after a cancelled `CREATE DATABASE`, `DROP TABLESPACE` said "not empty", for good.

**Cause.** Postgres logs that it removed the half-made copy, but does not flush that record, or the abort. The library did so only for a move.

**Fix.** It logs and flushes this removal too (`preload`, `calls/databases.rs`). Postgres's own record follows, and finds nothing left.

**Cost.** A flush of WAL for each directory of a creation that fails. A fork or a crash during the copy still leaves its files, as a crash does on stock Postgres.

**Test.** `a_creation_that_has_failed_leaves_no_copy_in_a_fork`.
