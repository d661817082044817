# A time had the prepared transactions of its last commit

**Found by** a model's outside test of the core.

**Seen.** A fork or a restore at a time lacked a transaction that was prepared before it, and had one that was rolled back before it, which could then be committed.

**Cause.** A time meant the end of the last commit record, and neither `PREPARE` nor `ROLLBACK PREPARED` is one.

**Fix.** The page server compares the prepared transactions at that commit with those at the end of the saved WAL. If they differ, it bisects
for a record after which they are the same (`postgres`, `history.rs`). That also holds for history that 0.2 ingested. Noting these records at ingest was not built:
page servers of two releases would store different values for one log, and the past would stay wrong.

A transaction that is prepared and rolled back between two LSNs leaves no difference. So if clocks leave a time in doubt by more than its whole life, the time is answered
without it, and not refused. In WAL of 0.1, which has no stamps, a time still means the last commit.

**Cost.** Two small scans for each lookup of a time, and one for each halving of the WAL since the commit if they differ or that commit is no longer kept. No round trip is added.

**Test.** `a_time_has_the_transactions_that_were_prepared_then`.

**Since then,** [the lookup finds the last such record itself](time-went-back-across-a-rollback.md), so it no longer bisects, or overlooks a brief transaction.
