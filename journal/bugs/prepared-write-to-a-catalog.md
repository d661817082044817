# A source's prepared transaction hid a way to a superuser

**Seen.** A source's superuser prepared, in an ordinary role's name, an `INSERT INTO pg_inherits` that made `pg_authid` a child of
that role's table. After the import `app` committed it, updated the table, and was a superuser.

**Cause.** The sanitizer knew a prepared change to the catalogs by its invalidation messages. A catalog without a cache causes none.

**Failed attempt.** We refused a writer's lock on a catalog. But a superuser can give an ordinary table the catalog's `relfilenode`,
write through that, and put the number back. Nothing refused a table that kept the number, either.

**Fix.** The sanitizer reads the pages of every catalog but `pg_largeobject`, and refuses a row that a prepared transaction has added or
removed. It also refuses two relations in one file, and one without a file, whose name a `VACUUM FULL` of a catalog could take.

**Three more ways.** A file `2611_init` replaced `pg_inherits` at the tenant's first start, and made `app` a superuser. A table that stood
in for the TOAST table of `pg_rewrite` gave its owner the stored rules of its views. A table in `pg_global` can share its file with one of another
database. All are refused. Other [forged pages](forged-sources-and-the-past.md) are not.

**A false refusal.** A `TRUNCATE` and a checkpoint while a running branch was examined looked like a missing file. The check now locks
such a relation, and asks for its path again. That held beside sessions that created, rewrote, reindexed and dropped tables.
The refusal of init forks did not hold against [a later segment](import-took-what-postgres-ignores.md).

**Tests.** `a_catalog_with_an_init_fork_is_refused`, `an_init_fork_that_waits_for_a_catalogs_last_file_is_refused`,
`a_table_that_stores_a_catalogs_values_or_lies_among_the_shared_ones_is_refused`, `a_table_that_is_truncated_meanwhile_does_not_fail_sanitizing`,
`a_prepared_change_to_a_catalog_that_has_no_cache_is_refused`, `a_prepared_change_to_a_catalog_is_refused_without_its_lock`,
`a_table_in_the_file_of_a_catalog_is_refused` and `a_table_without_a_file_of_its_own_is_refused`.

**Cost.** The catalogs are read once more, if any transaction is prepared. Each relation's file is looked up.
