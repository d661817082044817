# Fills go by what earlier computes read

## The problem

[The slowest runs](timing-the-tail.md) waited for 150 to 339 reads, and fills fetched 1.7 pages for each that was read. We logged every miss, hit and filled batch under
`far.sh bench pr-run --fleet --tenants 20 --size 750MB --records 8000 --runs 120 --seed 4417`, with a cache of 75 MB.

| Misses in an affected run | | Why |
|---|---|---|
| Catalogs, in a sleeping tenant's later runs | 80 to 168 | They had been evicted, and the fill's little credit went to the smallest catalogs, read or not |
| Catalogs, in a kind of migration that was new to a busy tenant | 20 to 50 | A warm timeline's catalogs were never filled |
| Small tables and indexes, in a first run | 40 to 100 | The catalogs of two databases took the whole fill, though a run reads a third of that |
| Indexes of 40 to 300 pages, on a busy tenant | 30 to 60 | Any changed page that one run had read came before them |
| A table under an index build | up to 884 | Prefetched pages were evicted before the scan came, since those that it had passed looked newer |
| Random rows of two large tables | 50 to 80 | Only the statement knows them |

We had expected pages that the primary changed to be most of it. They were the fourth row.

**The roofline** is the last row: one wait for each lookup in a table that the cache cannot hold, about 72 on the largest tenant, or 180 ms at 2.5 ms.

## The design

A filled page is worth the chance that this compute reads it. A [read profile](../docs/internals/page-cache.md#read-profiles) estimates that chance for each page, and for each relation
as the share of it that a compute reads. The second matters when keys are random: no leaf of a small index repeats, yet each is likely to be needed.
It replaces the list of changing pages and the test of an index's first page. Every fill reads at its own LSN, so forks of the past and of forks use the same profile.

| Considered | Why not |
|---|---|
| The last run's pages | With random keys a third are never read again. It is what the profile gives after one run |
| Fetching a relation after a few misses in it | An index of 600 pages earns that only after 20 of its 30 misses |
| Keeping the profile beside the timeline's layers | Any object there counts as proof of an upload |
| A failover for the calls that load and store it | A server that answers in the owner's place gets the compute's reads too |

## What it gained

Release builds of `b694e4e` and of this change ran **once each**, in that order, on an idle machine, with the fleet and seed of [turn 7](timing-the-tail.md).
A round trip took 2.37 and 2.33 ms. No run failed, and every answer was right.

| p50 / p99 | Excess before, ms | After | Dependent reads before | After |
|---|---|---|---|---|
| All but first runs from S3 | 220 / 746 | **127 / 579** | 47 / 154 | 13 / 125 |
| Busy tenants | 329 / 768 | 326 / 625 | 81 / 157 | 70 / 171 |
| The largest tenant | 540 / 746 | 451 / 579 | 132 / 157 | 99 / 125 |
| Forks of the past | 409 / 653 | 395 / 572 | 96 / 153 | 90 / 125 |
| Forks of forks | 301 / 435 | 233 / 458 | 75 / 111 | 59 / 97 |
| First run, asleep | 126 / 422 | 76 / 175 | 12 / 124 | 4 / 49 |
| First run, only in S3 | 202 / 797 | 124 / 612 | 19 / 154 | 8 / 104 |
| Second run | 164 / 598 | 75 / 350 | 31 / 142 | 0 / 91 |
| Later runs | 229 / 663 | 116 / 308 | 35 / 145 | 17 / 83 |

Pages filled over pages read fell from 1.73 to 1.18. **The goals of 250 ms, 75 reads and a ratio of 1 are all still missed.** One index build waited 171 times, where the worst before waited 119.

The parts were not timed apart. In the trace, an earlier form took the mean run from 109 misses to 60, and the worst scan from 884 to 109.
A small tenant still missed up to 127 catalog pages there, we inferred because other fills evicted its listed pages unread. So those now count as read,
and pages that few computes share come after hot relations.

**What failed.** The build that was timed left out the catalogs of databases without tables, even in a cache with room. A new tenant's compute could then not take a connection
while page servers were down, which a test caught. A cache with room fills them again. That was not timed, and may raise the ratio.

## What is left

The nine slowest runs are all of the two largest busy tenants, with 94 to 125 waits. In the trace, those beyond the roofline were leaves of large indexes, which take several runs to fill,
and small indexes that had changed when the credit was spent. The busiest primary changes much of a table of over 3,000 pages between two runs.
Fetching that again would save about 40 waits, for four times what a run reads.

## Evicted pages

A scan of pages that its compute had evicted got 64 for each round trip, which is 200 MB/s at 2.5 ms. The host now keeps up to 1,024 on their way.
In a unit test 400 requests wait for at most 35 round trips. It was not timed on a cluster. Larger requests would have needed a larger buffer in every backend, and would not overlap with its work.

## The cost

- A profile takes up to about 1 MiB of a host's memory, and a page read outside a scan takes two more locks, or three for a catalog's.
- A cache's first fork reads one object in the background, and some forks write one.
- Likely pages can displace pages that other tenants have read once.
- A fork's timing can show which catalog blocks other tenants' computes read, though not what they hold.
