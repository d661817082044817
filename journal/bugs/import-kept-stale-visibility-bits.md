# A stop undid the repair of an imported visibility map

**Found by** a model's outside test of writes.

**Showed** with a source from an incremental backup of 17.10: after a vacuum and a stop, an index-only scan counted 50,000 rows of 24,500.

**Cause.** Postgres clears a bit whose page lacks `PD_ALL_VISIBLE` without a WAL record, so storage kept it.

**Fix.** The import clears such bits in its copy. Dropping the maps would be simpler, but each fork's first vacuum would then read every table.

**Cost.** The all-visible pages of a source are read twice. Not timed.

**Test.** `only_the_stale_bits_of_a_visibility_map_are_cleared`.
