# The upgrade blanked a sound index that nobody could rebuild

**Found by** a model's review of the fix for [a constraint that used a damaged index](constraint-used-a-damaged-index.md).

**Seen.** 0.2 had filled an exclusion constraint's unlogged hash index over several computes, beyond what one scratch holds. After the upgrade its table took no rows, and `REINDEX` failed for room.

**Cause.** Any failed rebuild blanked the index, since nothing could tell a sound one from a damaged one.

**Fix.** The host reads the stored index and table, in order, and keeps an index that passes two checks:

- Its metapage and bitmaps agree with its chains. A lost bit that has cost no row yet would do so later.
- Every tuple has an entry in the right bucket. Postgres is asked only about those that have none, which may be dead, null or outside the predicate.

**Not chosen.** Looking up each row in SQL misses the first kind of damage, and takes a random read for each row of an index that is too large for the disk.

**Cost.** One start reads the table, and the index once for each 8 GiB of it, with 40 MiB of memory. A sound index is no longer rebuilt.

**Not covered.** A tuple without an entry cannot be excused while a prepared transaction has written to the table. Nor can a live one if the index calls the tenant's
functions, whose [search path is unknown](repair-built-a-wrong-index.md). Such an index is still blanked, and one that was blanked already needs its `REINDEX`.

**Tests.** `a_sound_one_of_a_constraint_is_kept_though_no_scratch_could_rebuild_it`, `one_of_a_constraint_that_lacks_a_row_is_rebuilt`, `a_lost_bit_shows_before_it_has_cost_a_row`.
