# A sweep could delete the objects of a live timeline

**Seen** by reading, and in a test. An old catalog queues a sweep for a fork that it lacks. If the newest catalog was put back under a
running controller that had just taken the task, the sweep found the row and deleted the fork's objects.

**Cause.** A sweep took the task's word that a timeline with a row was unreachable.

**Fix.** It checks.

**Test.** `a_sweep_that_another_catalog_queued_spares_a_timeline_that_is_alive`.

**Cost.** One read of the catalog for each sweep.
