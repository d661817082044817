# Lost dead marks break a TOAST value

**Seen.** By a model's outside test of other testers' leads, on 0.2. OIDs had wrapped around, and a superuser had read a TOAST table by its index after a delete.
After a clean stop, new values failed with "unexpected chunk number" until a vacuum.

**Cause.** Postgres's search for a free OID passes over an `LP_DEAD` entry, and only that mark then hides the old chunks. No record has it. An eviction dropped it, and a stop did not save it.

**Mended for evictions:** [a patch keeps every mark](../lossless-patches.md).

**Mended for clean stops.** Only a statement's own scan of a TOAST table marks entries whose chunks are still there. So the library notes whether any has named the schema `pg_toast`.
If so, it lists all changed logged pages at the stop, and the host saves those with marks that the stored `pg_class` shows to be of TOAST indexes. It uses the record that saves a sequence, which 0.2 reads.

**Not chosen.** Saving every page with marks would write whole primary keys at each stop. Flagging each file that gets a marked leaf would make nearly every stop read `pg_class`.

**Cost.** A stop after such a statement waits for ingest, and reads the `pg_class` of each changed database.

**Not covered.** A scan through a view that an earlier compute made, and shared catalogs. A crash, or a fork of a running branch, loses the marks as a crash of stock Postgres can.

**Test.** `a_toast_index_keeps_its_dead_marks`.
