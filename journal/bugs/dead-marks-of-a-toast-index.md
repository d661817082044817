# Lost dead marks break a TOAST value

**Seen.** By a model's outside test of other testers' leads, on 0.2. OIDs had wrapped around, and a superuser had read a TOAST table by its index after a delete.
After a clean stop, new values failed with "unexpected chunk number" until a vacuum.

**Cause.** Postgres's search for a free OID passes over an `LP_DEAD` entry, and only that mark then hides the old chunks. No record has it. An eviction dropped it, and a stop does not save it.

**Mended for evictions:** [a patch keeps every mark](../lossless-patches.md).

**Open for clean stops.** No fix was built. To save every page with marks would write whole primary keys at each stop. The one left to try: the library flags the files that get a marked leaf,
and lists their changed pages at the stop; the host saves those that the stored `pg_class` shows to be of TOAST indexes. A failed look at that catalog must not fail the stop.

**Test.** `a_toast_index_keeps_its_dead_marks` passes its eviction, and is expected to fail at its stop.
