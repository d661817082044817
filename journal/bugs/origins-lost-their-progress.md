# A stop forgot the progress of replication origins

**Seen.** By a model's outside check of reported limits, on 0.2. A client that kept its place in a replication origin found NULL after a clean stop, and applied its changes twice.

**Cause.** Ingest ignores origins, and the library drops the checkpoint's file of them.

**Tried, and undone.** Ingest followed commits, aborts, prepares and the origins' own records in one new value, and a start made the file from it.
A model's review of that fix found that a new origin could inherit a dropped one's progress for good, so that its client would skip changes.
Postgres logs a drop only for an origin that has state in memory, and a compute of 0.2 starts with none. Ids are reused, and a commit never lowers the progress.

**Fix.** The same, but ingest follows origins only from the first checkpoint of a compute that is given the file. That checkpoint has a mark in four bytes of padding.
Controllers ask for it from cluster version 6 on, after which no node of 0.2 can run. So the value starts empty when Postgres's memory does, and follows from the WAL alone.

**Not chosen.** Letting page servers go by the cluster version would also follow the WAL of 0.2 that they ingest later. A filter by `pg_replication_origin` would miss a drop and a create
that both ran on 0.2. A file that is saved at a clean stop would be stale after a kill, and in a fork.

**Cost.** A start reads one more key, in the same round trip. A commit with an origin stores a few bytes more.
A compute that started before the upgrade was finished still forgets its origins, once.

**Imports of files** forgot it too. An image now has the source's file as this value, if any origin has made progress. Before cluster version 6 a compute of 0.2 could
ignore the value, so such a source is refused before its upload. A copy over SQL names each origin that it leaves out, since its role cannot read their progress.

**Tests.** `replication_origins_keep_their_progress`, `progress_is_kept_from_the_first_start_after_the_upgrade_is_finished`,
`an_import_keeps_the_progress_of_replication_origins`.

**A fault of the fix for imports.** A model's outside test of it found that a compute had no room beyond ten origins, or those that were imported.
Each start now leaves room for ten more, up to the 1,024 whose progress can be kept. The last test shows it.
