# Ended prepared transactions slowed every start

**Seen.** A start took 1.8 s for each million prepared transactions that had ended within the history window. From about
17 million it would never have finished.

**Cause.** Each has a key of its own, and the scan for open ones passed over all that were erased.

**Fix.** Ingest stores Postgres's list of running transactions, which it logs every 15 s and at each checkpoint. A start
looks only at those, and at later ids. A stored list of the open prepared transactions would be exact, but unsafe: a fork
whose own layers are from before this change could inherit a stale one. The list that is stored stays true for ever.

**Tests.** `a_start_finds_every_open_transaction_and_passes_over_no_long_ended_one`, and those of `state/running.rs`.

**Cost.** A start makes one more round trip to a page server. Storage has one more key; without it, a start scans as
before. So a branch that is slow already stays so until a compute has run on it for 15 s, or those transactions have left
the history window.
