# Where a miss's time goes, and prefetching joins

## The problem

The slowest runs [on separate machines](the-fleet-on-separate-machines.md) waited for 100 to 170 misses of 4 to 6 ms each, at a round trip of 1.6 ms. We expected a queue in the host or the page server.
A release build logged each step of each miss, on an idle machine with 32 cores and a measured round trip of 2.3 to 2.4 ms:

```sh
SILT_PAGE_CACHE=75MB SILT_MEMORY_CACHE=128MiB scripts/far.sh bench pr-run \
  --fleet --tenants 32 --size 750MB --quiet 2s --counted-runs 0 --runs 120 --seed 88231
```

| Step of 7,316 single misses | Microseconds, p50 / p90 / p99 |
|---|---|
| From the mailbox's refusal, through the backend, to the host's task | 146 / 386 / 1,026 |
| Guessing, and starting the task that fetches | 130 / 272 / 765 |
| To the page server, with TLS and its queue | 1,110 / 1,773 / 7,300 |
| The page server: waiting for the LSN, layers, decompression and replay | 89 / 308 / 830 |
| Back, with TLS | 1,097 / 1,469 / 3,283 |
| To the task that answers the backend | 53 / 132 / 572 |

**That guess was wrong.** The page server is a thirtieth of a miss, and all the host's hops are an eighth. One miss in 13 meets its compute's fill, and then takes 4.5 ms on average for 2.7.
On the separate machines, 17 of the 20 slowest runs were on the host that also ran stock Postgres and had the most time stolen, and round trips had a p90 of 4.6 ms and a p99 of 21.
We infer that the rest was the machines'. So only the number of misses is worth cutting. The log of pages showed three causes:

1. **Forgotten leaves.** Postgres keeps a leaf in its buffers, and the host kept [the last 16](index-prefetch.md) of the 130 or so that a run reads. A second lookup in a leaf waited for each row.
   So did one whose block number a newer leaf, of another table, happened to have.
2. **Dead versions.** Postgres does not log that an index entry is dead, so a fork visits all versions of a busy row: up to hundreds, in a partly cached table.
   Twenty-four entries brought few new blocks, and the next miss lay too far away to count as the same scan.
3. **A row and its children** are three misses in turn: the row, the leaf of the children's index, and their pages. Earlier entries took one wait for each lookup as the roofline, about 72 a run.
   But the second lookup has the key of the first.

## The design

The host keeps 256 leaves. If the last one does not explain a miss, it follows up to eight that name the block. Its reach within one key is 24 *uncached blocks* on each side.

A miss that a leaf explains gives a few values of the index's first column: those of the missed page's rows. If one of the three misses before it, in another table, had one of these values,
the host notes a *join* of the two indexes in the timeline's cache, where siblings find it. After each later miss in the first table it searches the second index itself, from the meta page down,
and fetches the rows of all those values. That overlaps with the miss and with the client's round trip. A join is forgotten when fewer than half of its prefetches are read.

**The roofline** is now one wait for each row that a statement names out of the blue, about 40 a run.

## What it gained

One build with a switch ran that command **once each way**, the last row first. No run failed, and every answer was right.

| Each row adds to the last | The largest tenant's dependent reads, p50 / p99 | Its excess, ms | The busiest tenant's waits in a mean run, and their ms | Excess of all, ms | Pages asked in a run |
|---|---|---|---|---|---|
| Before, in the trace above | 100 / 129 | 373 / 536 | about 155; 439 | 231 / 979 | |
| Before | 92 / 110 | 350 / 469 | about 176; 505 | 234 / 1,039 | 1,332 |
| More leaves, and reach in blocks | 111 / 180 | 447 / 725 | about 115; 348 | 185 / 862 | 1,205 |
| Joins | **60 / 73** | 296 / 432 | about 121; 369 | 219 / 880 | 1,406 |

The third row compares badly. Only there did the busiest primary keep its rate, and its tables bloated differently. The largest tenant missed more catalog pages and leaves, and more of its fills found no room.
We infer that it shared its host with other tenants, and did not check. The first two changes were not timed apart. Joins took the largest tenant's waits for children from 36 to 7, and for their leaves from 6 to 3.

Release builds without the trace then ran once each, with `--size 2500MB --runs 150 --seed 507713`, `SILT_PAGE_CACHE=1000MB` and `SILT_MEMORY_CACHE=512MiB`. That is the full fleet's ratio of cache to tenant.
Both turns waited for processors, and the second had the slower round trip, so trust the counts and not the times. No run failed.

| p50 / p99 | Round trip, ms | Busy tenants' dependent reads | The largest's | Its excess, ms | Excess of all, ms | Pages asked in a run | The primary's commit p99, with runs over without |
|---|---|---|---|---|---|---|---|
| Before | 2.36 | 65 / 108 | 88 / 109 | 319 / 452 | 137 / 485 | 216 | 1.06 |
| All three changes | 2.66 | **41 / 63** | **52 / 64** | 292 / 420 | 166 / 435 | 267 | 1.89 |

The median excess and the primary's commits were worse. One turn cannot tell whether the machine or the changes did that; in the first table's turns the last figure was 1.30, 1.14, 1.28 and 1.29.

## What is left

**The p99 is still far above 250 ms.** With the small cache its runs are now the busiest tenant's: migrations that scan as much as the whole cache holds, and lookups of busy rows.
One of those took 840 ms longer than on stock Postgres, of which 483 were misses. Stock Postgres runs on a copy with no dead versions.

- A scan of 75 MB took 340 to 660 ms. A batch of 1 MiB takes 21 ms at the median, of which the page server has 3.6. Each compute opens its three connections for long answers anew.
- Serving a backend's channel on a lane could save up to 0.3 ms of each miss. It was not built.
- Joins need an integer from 0 to 2³² − 1 as the first column of both indexes. UUIDs and strings get none, and neither does a row that was cached. Joins are not saved, so each host learns them again, with one miss for each partition.

## The cost

A compute's leaves take up to 2 MiB of its host's memory, for 128 KiB before, and their lists of blocks up to two thirds as much. The host cannot tell which row of the missed page is wanted, so it fetches the children of all, up to 48 pages.
Each search reads about four pages of each partition's index, mostly from the cache.
