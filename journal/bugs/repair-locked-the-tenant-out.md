# The repair locked the tenant out

**Found by** a model's review of the fix for [unlogged indexes of 0.2](../unlogged-indexes-of-0.2.md). No release had it.

**The fault.** Every login was refused if a rebuild raised over 1 MiB of `INFO`, or a prepared transaction had dropped the table.

**The cause.** Marking the index invalid failed too: its session had been ended, or its row of `pg_index` was locked.

**The fix.** A session that has ended is replaced first.

**Still open.** No statement can change the row that a prepared drop holds, and a rollback would bring the doubted index back into use.
So that tenant is still refused, until an operator ends the transaction with `silt url --admin`.

**Test.** `a_rebuild_that_ends_its_session_locks_nobody_out`.
