# Lost dead marks break a TOAST value

**Seen.** By a model's outside test of other testers' leads, on 0.2. OIDs had wrapped around, and a superuser had read a TOAST table by its index after a delete.
After a clean stop, new values failed with "unexpected chunk number" until a vacuum.

**Cause.** Postgres's search for a free OID passes over an `LP_DEAD` entry, and only that mark then hides the old chunks. No record has it. An eviction dropped it, and a stop did not save it.

**Mended for evictions:** [a patch keeps every mark](../lossless-patches.md).

**First mended for clean stops** by saving the marked pages of TOAST indexes, if any statement had named the schema `pg_toast`. That missed a scan through a view that an earlier compute had made,
and shared catalogs. A crash, or a fork of a running branch, still lost the marks.

**Fix.** Only a statement's own scan of a TOAST table marks entries whose chunks are still there. So the library hides TOAST indexes from the planner (`preload`, `postgres/toast.rs`), and no such mark is set.
The saving of those pages is deleted. Pages that earlier releases saved keep their marks.

**Not chosen.** Saving every page with marks would write whole primary keys at each stop, and would not help after a crash.

**Cost.** A superuser's query of a TOAST table reads the whole table. Planning looks up the kind of each indexed table in the catalog's cache.

**Test.** `an_eviction_keeps_dead_marks_and_no_statement_sets_one_in_a_toast_index`.
