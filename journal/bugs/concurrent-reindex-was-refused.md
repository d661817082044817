# A database that was reindexed concurrently could be neither imported nor sanitized

**Seen.** After `REINDEX DATABASE CONCURRENTLY`, both failed with "index pg_toast.pg_toast_13391_index was added to something that is
built in". A tenant's `app` may run that command.

**Cause.** It skips the catalogs, but not `information_schema`, and gives the indexes of its TOAST tables new OIDs.

**Fix.** Those tables may have a new index, if it is plain and has the operator classes of a TOAST index.

**Test.** `a_database_that_was_reindexed_concurrently_is_imported_and_sanitized`. A source after `VACUUM FULL` and a plain `REINDEX` was
imported before, too.

**A sibling.** The indexes that those tables have from `initdb` were not examined at all, so a source could give one an operator class of its
own, whose function a reindex calls as the table's owner. They now have the same rule.
Test: `an_index_of_a_built_in_toast_table_has_no_operator_class_of_the_sources`.

**Cost.** None.

**Held** for a source made by `pg_upgrade` from 15, and for sanitizing what 0.1 and 83129c8 made or imported. No other minor release was tried.
