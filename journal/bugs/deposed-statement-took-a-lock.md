# A deposed statement got its successor's lock and id

**Seen.** Known from the design of [one round for each request](../one-round-for-each-request.md), and shown on 0.2 by a model's outside test of other testers' leads.
A statement that ran across a takeover got an advisory lock that the successor held, and a sequence's value that it had committed.

**Cause.** A request's round runs beside its work. That is sound for a snapshot, which is older than the round's end or shows nothing newer. Locks and sequences are outside it.

**Fix.** A reply needs a round that was asked after the work, or a saved commit, if

- its transaction has set up a call that takes an advisory lock, or
- it has values, and its transaction has set up a call of `nextval`, or its request has run a change that may draw with no call.
  That is one with an identity column's default, or with a function that is not built in.

Postgres tells only when a call is set up, and a cursor can make it much later. So the first two hold until the transaction ends.

**Not chosen.** A second round for every write, which was built before and dropped for its speed. `INSERT 0 1` shows no value, so most writes still have one round.

**Cost.** One more round in series: for `select nextval(...)`, for such a change with `RETURNING` inside a transaction block, and for each later reply of a transaction that has called either kind of function.
A long result of such a statement pays one for each 8 KiB.

**Tests.** `so_does_one_that_takes_an_advisory_lock_or_draws_on_a_sequence`, `a_lock_or_a_sequences_value_needs_a_later_round`.
