# A rescue took a deposed writer's tail for the true one, and the reverse

**Seen.** In an attack on [the fix that keeps a survivor's tail](rescue-drops-the-tail.md). A transaction was prepared and
uploaded, and after the rescue it did not exist. In unit tests, so went a saved commit from a host whose clock was behind; and a true
tail was dropped because its first commit had reached the log out of order.

**Cause.** The tail was only searched for the latest time of a saved commit. That need not be the last commit's, and says nothing
of prepared transactions.

**Fix.** `silt_postgres::tail` walks the tail's records. It wants that time unless the time is from before the tail, no
later commit by a clock that is behind, the state of every transaction prepared since, and the same bounds for the last saved record.

**Tests.** `a_rescue_prefers_a_saved_prepared_transaction_to_the_tail_of_a_deposed_writer`, and three in `tail/tests.rs`. All four failed before.

**Cost.** A few more reads in a rescue. [A fingerprint](rescue-cannot-join-a-tail.md) has since replaced this, but for WAL that earlier releases ingested.
This is evidence and no proof.

**Later.** A `ROLLBACK PREPARED` was known only by the bounds of the last record, so a deposed writer's `COMMIT PREPARED` of the same
length replaced it. The tail must now end each such transaction too, and by a rollback unless the timeline has a later commit
or is from 0.1, which did not note that. That also goes for what the tail itself prepares after the last commit, which a first fix
overlooked. And no commit in it may be later than the timeline's latest. Tests: `a_deposed_tail_does_not_undo_a_rollback_prepared`, and the two after it.

**Later still.** 0.1 noted neither where its last commit ended, nor a commit that was dated before the latest. So a deposed writer's `COMMIT PREPARED` with an early date
still replaced a `ROLLBACK PREPARED`, and a saved commit with an early date could be dropped. A tail that fits otherwise is now held against `pg_xact`: it must commit each
transaction that the timeline committed since the tail's start, and none that the timeline aborted. A true tail always does, since ingest takes outcomes from records alone.
That costs two reads of `pg_xact`, where there is no fingerprint. Tests: `a_deposed_tail_with_a_slow_clock_does_not_commit_what_the_first_release_saw_rolled_back`, and the two after it.
They use made-up records, and no cluster of 0.1.

**Open.** A deposed writer's tail still passes if it commits the same transaction ids, dates none after the latest saved commit, and has a record with the bounds of the last saved one.
Its other records may differ, and no earlier release's summary shows that. To set aside every tail that might be such was tried. It takes acknowledged commits off their branches
in the usual case that the tail is the true one: `a_rescue_keeps_an_old_tail_after_wal_that_an_earlier_release_ingested` and six unit tests then failed.
A fix is possible in principle: ingest the tail on a fork, and compare all that it changes with the saved timeline. That was not tried.
`a_deposed_tail_with_the_same_outcomes_does_not_replace_what_the_first_release_saved` is expected to fail.

**Since then,** [the upgrade uploads such WAL](../upgrade-uploads-old-wal.md), and the tests that were expected to fail are gone.
