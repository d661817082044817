# A stop forgot the progress of replication origins

**Seen.** By a model's outside check of reported limits, on 0.2. A client that kept its place in a replication origin found NULL after a clean stop, and applied its changes twice.

**Cause.** Ingest ignored origins, and the library dropped the checkpoint's file of them.

**Fix.** Ingest follows commits, aborts, prepares and the origins' own records, as recovery does, in one new value. A start and an export make the file from it, and ask for enough slots.

**Not chosen.** Saving the file at a clean stop: it would be stale after a kill, and in a fork. A key for each origin: every start would need one more scan.

**Beside 0.2.** It never reads the value, so no cluster version guards it. WAL that a page server of 0.2 ingests does not move it, so progress can be stale until the origin's next commit.

**Cost.** Each start reads one more key, beside the others. The value holds at most 1,024 origins. `local_lsn` reads zero after a start. An import does not bring its source's progress.

**Test.** `replication_origins_keep_their_progress`.
