# A database that was reindexed concurrently could be neither imported nor sanitized

**Seen.** After `REINDEX DATABASE CONCURRENTLY`, both failed with "index pg_toast.pg_toast_13391_index was added to something that is
built in". A tenant's `app` may run that command.

**Cause.** It skips the catalogs, but not `information_schema`, and gives the indexes of its TOAST tables new OIDs.

**Fix.** Those tables may have a new index, if it is plain and has the operator classes of a TOAST index.

**Test.** `a_database_that_was_reindexed_concurrently_is_imported_and_sanitized`. A source after `VACUUM FULL` and a plain `REINDEX` was
imported before, too.

**Cost.** None.
