# A time after a `ROLLBACK PREPARED` meant an LSN before its `PREPARE`

**Found by** a model's review of the fix for [prepared transactions at a time](time-missed-prepared-transactions.md).

**Seen.** After a restore to a time just after a rollback, a time just before it was "not in the branch's present history". The other way round,
clocks were blamed. And if a fork rolled back an inherited transaction and its parent was reset, a fork at a later time had it again, and could commit it.

**Cause.** The lookup compared sets of prepared transactions, and the set after the rollback equals the one before the `PREPARE`. So a later time
gave an earlier LSN, which the controller takes to be impossible. If that LSN was cut off, it put the oldest kept one in its place, which lay between the two records.

**Fix.** A time means the last commit, `PREPARE` or `ROLLBACK PREPARED` itself. Each of the latter two writes or erases a key, and the layers know where
(`Timeline::last_change`). Garbage collection forgets that only of a transaction that is prepared at no kept LSN. No format changes, so it holds for history that
0.2 ingested, though a page server that still runs 0.2 gives the last commit.

**Weighed, and not built.** Comparing the sets again at the oldest kept LSN would have left the wrong refusals. Bisecting for each abort has no bound.

**Cost.** One pass over the keys of transactions that may have been open since the last commit, in place of the bisection. Not timed.

**Tests.** `a_rollback_of_an_inherited_transaction_holds_once_the_parent_is_reset`, `a_restore_to_after_a_rollback_keeps_the_times_before_it`.
