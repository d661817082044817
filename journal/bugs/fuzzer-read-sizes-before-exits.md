# The fuzzer blamed Silt for a page that exiting sessions wrote

**Seen** with seed 5102, at a clean stop: "d0/pg_attribute has 532480 bytes, but its writer left it with 524288".

**Cause.** The check was wrong. It reads the sizes before the stop, but the sessions then exit and drop their temporary
tables, and to drop a column's default updates `pg_attribute`. The extra page held one row: a new version of the
temporary table's column `extra`, written and deleted by transaction 958, which committed. When the sizes were read, the
next transaction was 956 and the WAL stood at 0/33E3FE8; the page's LSN was 0/33E5FC8. Stock Postgres does the same: with
such a table open, a fast shutdown logged `UPDATE+INIT` of a new block of `pg_attribute`, and the file grew by it.

**Fix.** After a clean stop, and only then, a relation of `pg_catalog` may be longer if its last page has an LSN later than
the reading. A page that comes back from a truncation has an older one. Kills and marks are checked as before: no session
exits between a mark and its sizes, and `disconnect` drops temporary tables before it returns. To end the sessions before
the reading would have been simpler, but then no stop would meet an open transaction or a temporary table.

**Test.** By hand. The script of seed 5102 now passes. With page servers made to ignore truncations, the check still failed
for a table after a stop and after a kill, and for `pg_attribute` itself after a stop that dropped such a temporary table.
