# A rescue that was cut short left its heir without a record

**Found by** a model's review of [the fix for rescued branches](lost-catalog-dropped-a-rescued-branch.md).

**Seen.** `silt rescue`, or its controller, was killed just after the write-off. The branch moved, and a fork of it was written and uploaded. A restore of an earlier catalog dropped that fork.

**Cause.** Only the request stored the heir's record. The tasks that finish a rescue did not.

**Fix.** The task that fences a written-off timeline stores it too. The transaction that gives the heir its name queues that task again, since the first may run before there is a name to record.
A new kind of task would have needed a cluster version.

That alone failed in 1 of 20 runs of the test: a fork can be written before the task has run. So storing any record now also stores its parent's, if that is still due.

**Cost.** Each run of that task reads the rows of the timeline's forks.

**Test.** `log::tails::it_does_so_too_if_the_rescue_was_cut_short`
