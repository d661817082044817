# An eviction damaged unlogged indexes

**Seen.** By models' outside tests of pages and of Postgres's features, on 0.2. After a clean stop, more writes and an eviction, an unlogged hash index
gave 407 of 500 rows. A GIN index missed 115 rows and gave 115 wrong ones, and a bloom index missed one. The next stop saved the damage.

**Cause.** A patch took every word below `pd_lower` of an index page for a line pointer, and dropped its bit 16 as an `LP_DEAD` hint. Bitmaps,
metapages and posting lists lie there too. For a logged index storage had the bit anyway. For an unlogged one it had only the page of the last stop.

**Fix.** [Patches lose nothing by default](../lossless-patches.md). No bit of an unlogged index's page is omitted.
What 0.2 has saved is [checked or rebuilt](../unlogged-indexes-of-0.2.md).

**Cost.** Two bits of patch for each entry of an index page that has dead marks.

**Tests.** `unlogged_indexes_of_every_kind_keep_their_rows`, `an_unlogged_page_of_any_kind_comes_back_exactly` and
`a_page_of_another_kind_or_with_overlapping_rows_comes_back_exactly`.
