# A snapshot from during a copy brought `main` back empty

**Found by** a model's review of [the fix for unopened copies](adopted-copy-had-no-main.md).

**Seen.** The last snapshot fell while a copy over SQL was loading. After a restore, the copy's URL led to an empty database, and a reset emptied its forks. No loss was named.

**Cause.** The restore read no record of a timeline that the catalog had, so it missed the end of the load. With a slightly earlier snapshot it found the copy, but left the name to the empty `main`.

**Fix.** It also reads the records of branches that were made to be loaded. And a branch's later self takes the name from an earlier one that never had a writer, which is kept as `NAME-recovered-ID`.
So it is after a reset of such a branch too.

**Not chosen.** Dropping the earlier one would drop its later forks.

**Cost.** Accepting a loss scans the branches once more.

**Test.** `restored_catalog::so_does_a_copy_that_was_being_loaded_at_the_backup`
