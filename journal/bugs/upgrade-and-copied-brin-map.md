# An upgrade made a page of a fork's BRIN index unreadable

**Seen.** Under 0.1, `main` copied a database with a BRIN index, and a fork summarized ranges and was uploaded, but `main` was
not. After the upgrade, every read of the fork's range map failed with "does not follow the version stored before it".

**Cause.** `main`'s WAL was ingested again, now with [the deltas that rebuild the map](../writer-as-oracle.md). The fork's stored
delta carries the fingerprint of the blank page that 0.1 had.

**Fix.** Those deltas leave the page's LSN alone, so the blank page and its position can be had from the rebuilt one. On a
mismatch, a read asks `Replay` for them, and checks the fingerprint against that position. So the fork gets exactly the page
that its Postgres wrote, and any other mismatch is still damage. Pages that are unreadable today are mended too.

Accepting the rebuilt page would have linked summaries that the fork had let go stale. Ingesting 0.1's WAL as 0.1 did is not
possible, since nothing in it says which release wrote it.

**Test.** `a_forks_changes_to_a_brin_map_that_0_1_left_blank_stay_readable`.

**Cost.** None.

## The index also missed rows

**Cause.** The Postgres that made the copy had the whole map. Every later one got it blank, so it changed rows without widening their
summaries, and logged nothing for the index. Such a summary misses rows once the map leads to it: when the copy is ingested again, or
when the map grows, which it may have done under 0.1.

**Fix.** A tenant is from 0.1 if its first timeline has no time of creation. Its state is repaired if `pg_shseclabel` has a label, which
forks and restores inherit exactly. Without it, a writer marks the BRIN indexes of copied databases as invalid, rebuilds the small ones
that run none of the tenant's code, [empties the rest](brin-repair-gaps.md), and adds the label, all before its first client. A read-only compute gets blank maps, which is
right where no map can grow. An export is refused. If the repair fails, the branch starts for operators only.

**Tests.** `a_brin_index_that_0_1_copied_needs_no_rebuilding` and the three after it. The first four cases of the table below were run
again on what 0.1 itself wrote, and every row was found.

**Cost.** Only for tenants from 0.1: a few page reads at each start, and the repair once for each line of history. A large index, or
one with an expression, has no summaries until a vacuum, even if it was sound.

**Attempts.** Two rules for pages were run first, on forks that release 0.1 itself had written. Each cell says whether a changed row was found.

| | Only rebuild the map | Leave it blank, as 0.1 did | Serve a copy's summaries as placeholders |
|---|---|---|---|
| The copy was not uploaded | no | yes | yes |
| It was, and the map then grows | no | no | yes |
| The map grew under 0.1 | no | no | yes |
| It was uploaded, and one compute summarizes again and grows the map several times | not run | not run | **no** |
| Blocks that a sound copy's scan reads, of 30 | 1 | 30 | 30 |

A placeholder matches every query, so that rule comes closest. But a growing map links the old placeholder in place of the range's
new summary, which goes stale in Postgres's buffers and is linked again by a later growth. Storage is not asked in between. The
rule would also make every copied BRIN index useless, for those who never ran 0.1 too. Neither was kept.

**Why no read can single the index out.** The pages of a stale index and of a sound one were equal, their LSNs and checksums apart,
and neither had any WAL since the copy. Only their tables differed. So a rule that goes by the index must distrust or refuse both.
To tell them apart is to compute the summaries from the table, which is `REINDEX`.
