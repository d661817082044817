# An error late in `PREPARE TRANSACTION` ended every later compute

**Seen.** By reading, and then with an edited WAL. If Postgres fails after the `PREPARE` record, for want of memory say, it logs a
plain abort and keeps the transaction listed as prepared. Every later compute was discarded at its first list of running transactions.

**Cause.** The state stayed in storage. At a start Postgres drops it without a record, as its transaction has aborted, and the intake
then missed it in the list. A `COMMIT PREPARED` before that start would have left storage with both outcomes.

**Fix.** The intake refuses that abort, so the transaction stays prepared, as after a crash at that point. Where one is stored already,
a start logs a `ROLLBACK PREPARED` before its checkpoint. Merely overlooking the state would let forged WAL pile it up.

**Tests.** `a_plain_abort_of_a_prepared_transaction_is_refused`, `a_branch_on_which_a_prepared_transaction_was_plainly_aborted_goes_on`.

**Cost.** Such an error discards the compute, once. A start with prepared transactions makes one more round trip.
