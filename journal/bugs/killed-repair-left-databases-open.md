# A killed repair left closed databases open

**Found by** a model's review of the fix for [unlogged indexes of 0.2](../unlogged-indexes-of-0.2.md). No release had it.

**The fault.** After a crash in the middle of the repair, closed databases allowed connections for good, with a limit of zero.

**The cause.** The next repair was to close them. But a crash empties unlogged tables, so there was no next one.

**The fix.** A writer looks for the labels of opened databases in the stored `pg_shseclabel`, and closes those before its first client.
It looks only if some stop has saved unlogged data, and the last record is not a marker that vouches.

**The cost.** About three reads at such a start: a crash or a fork of a running branch that has once saved unlogged data.

**Test.** `a_database_that_a_killed_repair_has_opened_is_closed_again`.
