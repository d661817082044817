# Performance on the way to 0.2

These figures are of release builds and Postgres 15, as root on virtual machines. Each turn had a fresh cluster. No run failed, and every answer was right.
Times are milliseconds, as p50 / p99. [Performance](../docs/performance.md) has the newest figure for each goal.

## The full fleet on separate machines

```text
SILT_PAGE_CACHE=4GiB scripts/bench-cluster.sh … bench pr-run --fleet --quiet 30s
```

That is 2,000 tenants of 10 MB to 10 GB and 1,000 runs, on 14 machines with 56 cores in all, with TLS and etcd, and S3 20 ms away. Traffic ran through tunnels.
**Each column is one turn, on other machines and with another seed, so compare their counts and not their times.**
[The reports](curves/results/full-fleet.jsonl) have the rest, and [the journal](the-fleet-on-separate-machines.md) traces the slowest runs.

| | `731f91e` | `a8ef505` | Goal |
|---|---|---|---|
| Round trip between nodes | 3.2 / 23 | 1.6 / 21 | 1.5 |
| [Noise](../docs/performance.md#reading-a-report-of-pr-run), p99 | 205 | 243 | |
| **Excess** | **423 / 2,773** | **75 / 819** | 50 / 250 |
| with the first runs of tenants that are only in S3 | 392 / 2,560 | 87 / 819 | |
| of those first runs | 283 / 1,445 | 107 / 877 | |
| of tenants of up to 20 MB | 216 / 1,677 | 20 / 230 | |
| of the largest tenant | 1,142 / 4,563 | 404 / 1,285 | |
| of forks of the past | 914 / 3,421 | 221 / 1,084 | |
| of reopened branches | 901 / 2,773 | 333 / 1,285 | |
| The fork | 71 / 310 | 36 / 140 | |
| The first connection | 138 / 430 | 45 / 233 | |
| The drop | 84 / 325 | 35 / 136 | p99 of 20 |
| The SQL on stock Postgres, as far away | 555 / 1,059 | 410 / 1,797 | |
| The busiest primary's commit p99, with runs and without | 31, 13 | 16, 8 | 1.2× |
| Its records a second | 18,864 | 19,789 | 20,000 |
| Requests to S3 that a fork at the head, its connection or its drop waits for | 0 | 0 | 0 |
| Quorum rounds for a commit; for another request on a disposable fork | 1; 0 | 1; 0 | 1; 0 |
| Round trips from asking for a fork to its first answer | 27 | 29 | 20 |
| Dependent reads on the largest tenant | 155 / 296 | 103 / 166 | 75 |
| Reads of S3 that an active tenant's run waits for, p99 | 3 | 2 | 0 |
| Pages filled in the background, over pages read | 1.9 | 1.05 | 1 |

The tail is mostly reads from page servers, one after another, on the largest tenants.

## A far fleet on one machine

```text
SILT_PAGE_CACHE=75MB SILT_MEMORY_CACHE=128MiB scripts/far.sh bench pr-run \
  --fleet --tenants 100 --size 750MB --runs 150 --quiet 3s --counted-runs 0 --seed 915577664
```

*Far* means [14 hosts](performance-up-to-0.3.md#setups) on one machine with 32 AMD EPYC cores and 128 GiB. A round trip measured 2.3 to 2.7 ms, and 21 ms to S3.
The largest tenant is ten times a host's cache. The two commits took three turns each, alternately; the old one had `--ordinary-branches`, and its first turn was kept waiting for processors.
**The headline has 133 runs, so its p99 is the second worst; a small class's is its worst.**

| | `76ae5b6` | | | `3d044f4` | | |
|---|---|---|---|---|---|---|
| **Excess** | 2,050 / 4,293 | 1,917 / 3,916 | 1,922 / 5,879 | **116 / 674** | **122 / 620** | **145 / 833** |
| of the largest tenant's 13 runs | 2,811 / 3,733 | 2,358 / 3,039 | 2,958 / 3,323 | 357 / 488 | 476 / 620 | 395 / 560 |
| of 17 forks of the past | 2,646 / 6,111 | 2,282 / 5,528 | 2,612 / 5,901 | 363 / 881 | 412 / 620 | 380 / 833 |
| of 17 first runs from S3 | 2,127 / 3,098 | 1,650 / 2,696 | 1,792 / 2,836 | 130 / 696 | 192 / 487 | 125 / 468 |
| The fork | 169 / 323 | 152 / 307 | 156 / 293 | 41 / 105 | 37 / 152 | 37 / 116 |
| The first connection | 279 / 556 | 258 / 440 | 298 / 498 | 45 / 190 | 50 / 214 | 49 / 214 |
| The drop | 179 / 326 | 170 / 298 | 173 / 320 | 35 / 68 | 38 / 82 | 38 / 66 |
| Noise, p99; with none it is negative | 122 | −105 | −99 | −93 | −76 | −62 |
| The busiest primary's records a second | 8,287 | 9,204 | 9,834 | 20,269 | 20,244 | 20,218 |

## Large tenants

These are single turns on such a machine. The first two rows use a store in memory that waits 20 ms, so they leave out the network.

| | Result | Goal |
|---|---|---|
| [A merge](long-loads.md), on 8 cores | 785 MB/s | 500 |
| [A cleanup](what-limits-a-long-load.md), on 8 cores | 804 MB/s | 500 |
| [A long load](what-limits-a-long-load.md) of WAL on one branch, far: `bench bulk`, cut short at 13 GB or less | 75 to 107 MB/s | 200, past 20 GB |

Imports have not been timed in a release build. [Capacity](../docs/capacity.md) has bursts. The hard cases have figures only for
[earlier commits](performance-of-earlier-commits.md), which do not describe this code.

## Short turns just before the release

These are of `9495da4`, built with `-DMI_ENABLE_LARGE_PAGES=0`, on such a machine. Each benchmark had one turn, as had the points of [the plots](performance-up-to-0.3.md#with-load-size-and-distance).
The machine waited 40 s for processors during the three points by load, and 14 s during the far `commit`. The point at 5.9 ms ended with status 1, for the primary's rate.
`cold` was cut off in its third round when time ran out, and `start`, `hot-page`, `pages`, `ingest` and `failover` were not run.

| `far.sh bench bulk --bytes 2GiB` | `c98fc3f` | After [the changes to sending WAL](sending-bulk-wal.md) |
|---|---|---|
| WAL, MB/s | 89 | 106 |
| An index build; a rewrite, MB/s | 610; 68 | 692; 73 |
| The slowest fork | 261 | 648 |
| Writes that the compute host slowed | 0 | 1,511 |

| `commit --seconds 1 --scale 20`, a second in three rounds | Stock | Stock with standbys | Silt |
|---|---|---|---|
| Local: TPC-B, 1 client | 639, 585, 642 | 451, 440, 475 | 319, 283, 279 |
| TPC-B, 16 clients | 6,889, 7,131, 7,023 | 4,552, 4,673, 4,416 | 2,230, 2,184, 2,224 |
| Selects, 16 clients | 66,189, 69,600, 67,969 | | 21,429, 21,686, 21,377 |
| Far: TPC-B, 1 client | | 63, 63, 62 | 39, 38, 38 |
| TPC-B, 16 clients | | 874, 860, 884 | 487, 492, 505 |
| Selects, 16 clients | | | 3,676, 3,668, 2,681 |

They replaced these rows of the table of goals. The setup *small* had 8 cores, so its ratios cannot be compared with those on 32.

| Benchmark | Measure | Goal | Result | Setup | Commit |
|---|---|---|---|---|---|
| `pr-run --runs 100` | its p99 for eight small tenants; no figure for a burst | 50 ms | **165 ms** | local | `43b55e1` |
| `pr-run --floor` | a run's processor time, over the floor's | 1.5× | **1.8×** | small | `10548f1` |
| `commit --seconds 2 --scale 20` | TPC-B over stock with standbys: 1 client; 16 | 0.7× | **0.60×; 0.54×** | far | `43b55e1` |
| `commit` | TPC-B over stock: 1 client; 16 | 0.9× | **0.63 to 0.67×; 0.55 to 0.69×** | small | `d6c68df` |
| `commit` | selects with 16 clients, over stock | 0.9× | **0.88, 0.82, 0.82×** | small | `d6c68df` |
| `commit` | connecting to an awake branch, over stock | 1.2× | **1.27×** | small | `e8872cd` |
| `bulk` | WAL loaded on one branch, in turns that were cut short at 13 GB or less | 200 MB/s | **75 to 107 MB/s** | far | about `963f3ff` |
