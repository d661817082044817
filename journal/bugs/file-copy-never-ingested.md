# A large `FILE_COPY` left a branch that never started again

**Seen.** `CREATE DATABASE ... STRATEGY FILE_COPY` of a database over half of `--spill-disk` committed, and no page server
could ingest past it. They copied, failed and began again for ever.

**Cause.** The copy is one record. Its layers were all spilled and then merged into a second local copy, before any could
be uploaded.

**Fix.** The copy now comes in the order of its keys, so each layer is written once. When the disk is short, the owner
uploads them as they are made, and lists them when the record is whole. Any other server reports itself as behind, which makes
it claim the shard or adopt the owner's manifest. An upload that times out keeps the timeline in memory, so a copy of more
than five minutes is not begun again. A branch that was stuck opens, since its WAL was never trimmed.

**Tests.** `a_copy_larger_than_the_spill_disk_is_ingested_by_a_server_that_has_claimed_nothing`, and
`layers/tests/store/large_records.rs`. Two older tests gave a draft its keys in any order, and now keep to its contract.

**Cost.** Such a copy needs object storage, and begins again if that fails or the owner changes.
