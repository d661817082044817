# A failed run's slowest statements left out DDL

**Found by** a model's outside test, as a user.

**Showed.** A migration took two seconds, and the report named a query of under a millisecond.

**Cause.** `pg_stat_statements` keeps a utility statement's text whole, passwords too, so computes [did not track those](../statement-statistics.md).

**Fix.** They are tracked, and the preloaded library hides strings and long numbers as the extension writes a text to its file. Statements that take a setting's value,
which needs no quotes, are still not counted. Nor are savepoints and cursors: 5,000 with different names would push a migration out of the extension's table.
A statement whose text found no room is now listed too.

**Not chosen.** Hiding constants in `silt run` would leave them to any member of `pg_read_all_stats`. The extension can replace constants whose places a hook gives it,
but on Postgres 15 not in a utility statement. Logging slow DDL would compete with errors for the log's 256 KiB.

**Cost.** The extension fixes a text's length before it writes, so spaces at the end take the constants' place, and show their total length. On 15 and 16 the statements inside
a `DO` or `CALL` now count as part of that. A write to a temporary file that has no zero byte costs two `stat` calls.

**Tests.** `the_slowest_statements_include_a_migration_without_its_constants`, `strings_and_long_numbers_are_hidden`.
