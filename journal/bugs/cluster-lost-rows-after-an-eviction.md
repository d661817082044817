# `CLUSTER` lost rows after an eviction

**Seen.** By a model's outside test of writes, on 0.2. One transaction loaded a table, rolled an update of it back to a savepoint, read it, wrote
over 1 GiB elsewhere, and ran `CLUSTER`. It committed with 10,000 of 20,000 rows. Stock Postgres kept all.

**Cause.** A patch dropped every hint bit. Postgres's rewrite of a table goes by `HEAP_XMAX_INVALID`, and does not set it again on rows of its own
transaction. So it took each such row for updated, and discarded it with its aborted successor.

**Fix.** While any transaction may be running on a heap page, all its hints and command ids [come back exactly](../lossless-patches.md).
Keeping just that bit was considered, but would have rested on a reading of all of Postgres's uses of hints.

**Cost.** One more byte of patch for a page whose rows are hinted alike, and at worst 5 bits a row. Rows that were lost cannot be found again: a
fork from before the `CLUSTER` lacks them too, since their transaction had not committed.

**Tests.** `cluster_keeps_a_transactions_rows_whose_update_was_rolled_back` and `a_running_transactions_rows_remember_that_their_update_was_rolled_back`.
