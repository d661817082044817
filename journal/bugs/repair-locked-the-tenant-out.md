# The repair locked the tenant out

**Found by** a model's review of the fix for [unlogged indexes of 0.2](../unlogged-indexes-of-0.2.md). No release had it.

**The fault.** Every login was refused if a rebuild raised over 1 MiB of `INFO`, or a prepared transaction had dropped the table.

**The cause.** Marking the index invalid failed too: its session had been ended, or its row of `pg_index` was locked.

**The fix.** A session that has ended is replaced first.

No statement can change the row that a prepared drop holds, and a rollback would bring the doubted index back into use. So its file is blanked, which takes no lock.
A hash index or a B-tree becomes a page of zeros, and any other kind an empty file, since GIN and BRIN would take zeros for their metapage.

**Not chosen.** A session that waits for the lock, and rebuilds ahead of every client. It would take one for each dropped table, for as long as the transaction lasts.

**Cost.** After a rollback, writes to that table and queries that consider the index fail until its owner's `REINDEX`.

**Tests.** `a_rebuild_that_ends_its_session_locks_nobody_out`, `a_prepared_drop_locks_nobody_out_and_its_rollback_brings_no_suspect_back`.
