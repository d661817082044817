# Committed values of a sequence came again

**Seen.** By a model's outside test of writes, on 0.2. One session called `nextval` and left its transaction open. Twenty values that another's committed calls
returned came again after a kill, and in a fork.

**Cause.** One record covers 32 values, and Postgres leaves its flush to the transaction that wrote it. The later calls write nothing, so their commits flush nothing.
Stock Postgres has that gap at a crash, but a fork needs no fault.

**Fix.** A transaction that has set up a call of `nextval`, and whose commit Postgres would not flush, flushes all WAL so far before it commits.

**Not chosen.** Flushing just the covering record: no hook tells which it is. Announcing the commit as an asynchronous one mends forks, but not crashes.

**Cost.** Such a commit waits for a quorum whenever any session has unflushed WAL, even under `synchronous_commit=off`. One that has written a logged row pays nothing more.

**Test.** `a_committed_nextval_is_saved_though_an_open_transaction_has_logged_it`.
