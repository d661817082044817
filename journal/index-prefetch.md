# Prefetching a table's pages from B-tree leaves

**The problem.** Traces of runs on a 10 GB tenant showed about 300 misses a run, each a round trip of its own. Most were rows that an
index scan led to. Postgres announces the pages of a bitmap scan, but not those of a plain index scan.

**The design.** Every unchanged leaf passes through the host, which keeps a compute's last 16 (128 KiB). When a miss names a block that one of them
points to, the host takes the missed relation for that index's table. It prefetches the blocks of up to 24 entries on each side that have the same
first column, so a lookup by unique key fetches nothing more. A further miss just beside those entries means a range scan, and fetches
four times as many as the scan has passed. The guesses go in a request of their own, at the compute's LSN, so a wrong or forged leaf only wastes fetches.

| | Without | With |
|---|---|---|
| Waits for page servers in 20 lookups of 20 scattered rows each | 404 | 23 to 26 |
| Waits in a run of `silt bench pr-run --size 320MB --runs 20 --records 2000 --seed 7741` with a cache of 32 MiB: median (range) | 228 (190 to 273) | 140 (117 to 181) |
| Pages asked for in such a run | 262 | 421 |

These are counts from one loaded machine with no added distance, and the benchmark ran once each way. Its times were noise: the median excess was 1,193 ms without and 1,339 with.

**The roofline** is one wait for each lookup in a table, plus one for each uncached leaf: a little over 20 in the first row.
The goal for a run is 75, and this alone does not get there. [What is left](keeping-indexes-cached.md) was traced later.

**Not built.** Fetching a miss's neighbouring blocks helped less in a prototype (120 misses against 83), and depends on how rows are laid out.
A hook in the executor would know the scan's bounds and the key's type, but would depend on each version's structures.

**Limits.** It does nothing for the inner side of a nested loop on a unique key, for other kinds of index, or for a leaf that has stayed in shared buffers
while 16 others were read. The first column's type is guessed from its bytes. A wrong guess, or a query with a small `LIMIT`, fetches up to 48 pages in vain, and a range scan up to 256 beyond its end.
Some of these were [lifted later](prefetching-joins.md).
