# The fleet's tail

## The problem

The host's [page cache](page-cache.md) cut the p99 of excess tenfold on one machine, and left the fleet's
at 4 s. This time we looked before guessing: on 13 machines 2 ms apart, each fork logged its misses by
relation and what they took, and each machine its processors and network. Every trial below is one run
of 400 or 500, so its p99 is the fifth slowest. The recorded figures are in
[performance](../docs/performance.md#a-fleet-on-separate-machines).

Four things made the tail.

1. **Caches deleted each other.** A cache was evicted whole, the oldest first, and filled again at its
   next fork: 12,900 pages a run. Those fills also flushed the page server's own disk cache, so that
   even a primary's reads went to object storage (12 ms each).
2. **Every small tenant fetched the same catalogs**, 1,500 pages, after some 30 misses in a row.
3. **Forks in the past missed 100 to 400 pages in a row**, nearly all of two busy tables.
4. **Keeping busy tenants current took 39 MB/s** of one host's network.

## Dividing the disk

| Option | Verdict |
|---|---|
| Evict whole caches, the oldest first | What we had. Two tenants that do not fit together take turns. |
| LRU of pages | The host does not hear of hits, and a fill would still flush everything else. |
| **A share for each cache, by forks over size** | Chosen. A run reads about as many pages of any tenant, so that ratio is the chance that a page spares a miss. A factor of two keeps shares from swinging. |

A fill used to last while a fork did, and 20 s more. Now each fork pays for 2 GiB, so a tenant of 2 GB
is on the host by its third run, and one look at 2 TB costs no more than that.

## Misses in a row

| Option | Verdict |
|---|---|
| After two misses within 8 blocks, fetch the next 8 | Built first, for rows that were inserted together. It did nothing for the busy tables, whose rows are anywhere. Deleted. |
| Fetch all that a relation lacks once it has missed often | Not built: 26 MB to spare 200 misses. |
| Keep more old versions | Done in part: long-lived versions now outlast brief ones. But a host never had most of a hot page's versions. |
| **Read the B-tree leaf that the scan is following** | Chosen. Postgres gives no hints in an index scan, but the leaf has just passed through the library, and lists the rows in order. |

A lookup of one row predicts nothing, which is what 0.1's prefetchers got wrong.

## Changed pages

| Option | Verdict |
|---|---|
| Send WAL records, and replay them on the host | Cheapest for page servers. Not built: cached pages have hints restored, so nothing could check the result against the page server's. |
| A page server on each compute host | Not built. It serves any LSN from compact layers, but puts object storage's credentials beside hostile code, and makes every first read a miss of 0.2 ms. |
| **LZ4 with the cached version as its dictionary** | Chosen. The page server rebuilds both versions, and a checksum proves the result. |

## The trials

The last four have one seed. Nothing was run twice, and the network's unevenness differed between them, so the counts say more than the p99.

| Added | Host; page server cache, GiB | Excess p50 / p99, ms | Pages filled for a run | Network with primaries, MB |
|---|---|---|---|---|
| nothing (`d6c68df`) | 4; 4 | p99 2,151 | 12,900 | over 120 |
| shares, the shared empty database, early fetches | 16; 10 | 82 / 1,344 | 3,800 | 72 |
| index scans, one batch at a time | 16; 10 | 94 / 1,258 | 3,700 | 74 |
| differences; new versions are kept | 4; 4 | 93 / 1,850 | 2,300 | |
| tables by their misses; the largest tenant split in four | 4; 4 | about 800, from its waits | | |

With small caches the fourth trial's tail was one tenant, whose layers did not fit one page server: 15 to 66 of a run's misses went to
object storage. Split, it had about three.

## What is left

A warm run with no miss waits about as long as it is allowed to. The fork and the connection take 46 ms, and each of its 20 commits a round trip.
So all of the 250 ms is for misses, at 3 ms each: about 80.

| Runs | Waits for pages, median | They take |
|---|---|---|
| a sleeping small tenant's first | 6, after 45 to 70 ms for its manifest in object storage | 25 ms |
| a busy tenant that fits, at its head | 2 to 29 | 4 to 90 ms |
| the busiest, in the past | 75 | 200 ms |
| 10 GB in a cache of 4 GiB, at its head; in the past | 87; 175 | 305; 530 ms |
| 2.5 GB, only in object storage | 157, of which 31 are slow | 2 to 3.5 s |

A tenant that does not fit cannot meet the goal with random keys and 2 ms: an index leaf and its table page are two round trips that nothing predicts.
For forks in the past the next design to try is a page server on the host. Placement also ignores size, and once put the three largest tenants on one host.

## What went wrong

- **Keeping long-lived versions evicted new ones as they arrived.** Index prefetch then fetched 4,700 pages for 300 rows, and
  saturated page servers in a burst. The fleet only showed that the change had not helped. A test that counts requests showed why.
- **The benchmark's tenants are minutes old.** Once a tenant's first LSN had left its history, every key was listed as changed, and it
  shared nothing with the empty database. That would have been true of every real sleeping tenant, and of none that we measured.
- **The cache took 75% of a nearly full disk**, and a primary on that machine failed for want of room. We did not trace that to the cache, which now leaves 4 GiB, nor repeat the run.
- A reviewer found that any tenant could fill the shared cache with pages of zeros.
- We blamed fills for seconds in which all three hosts were slow. Their processors were idle, and the control now shows such seconds on stock Postgres too.
