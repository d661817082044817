# An upgrade made a page of a fork's BRIN index unreadable

**Seen.** Under 0.1, `main` copied a database with a BRIN index, and a fork summarized ranges and was uploaded, but `main` was
not. After the upgrade, every read of the fork's range map failed with "does not follow the version stored before it".

**Cause.** `main`'s WAL was ingested again, now with [the deltas that rebuild the map](writer-as-oracle.md). The fork's stored
delta carries the fingerprint of the blank page that 0.1 had.

**Fix.** Those deltas leave the page's LSN alone, so the blank page and its position can be had from the rebuilt one. On a
mismatch, a read asks `Replay` for them, and checks the fingerprint against that position. So the fork gets exactly the page
that its Postgres wrote, and any other mismatch is still damage. Pages that are unreadable today are mended too.

Accepting the rebuilt page would have linked summaries that the fork had let go stale. Ingesting 0.1's WAL as 0.1 did is not
possible, since nothing in it says which release wrote it.

**Test.** `a_forks_changes_to_a_brin_map_that_0_1_left_blank_stay_readable`.

**Cost.** None.

**Still open.** An index that was copied under 0.1 still needs `REINDEX`: if a branch changed rows there but not the map, and
the copy is ingested again, the rebuilt map leads to stale summaries at once, and not only when it grows. Rebuilding only for WAL
that carries a new mark would mend that, but would blank the maps of every build since 0.1, and make their forks' pages unreadable.
`a_brin_index_that_0_1_copied_needs_no_rebuilding` is expected to fail.
