# Performance up to release 0.3

This was the manual's page at release 0.3. Its figures are of seven earlier commits.

**Silt misses its main goal**, which is the first row below. The table has the newest figure for each of [the targets](../docs/performance.md#what-silt-is-built-for).
Each is of a release build with Postgres 15, as root on virtual machines, with a fresh cluster for each turn.
The journal has the other turns, [of 0.1](performance-of-earlier-commits.md) and [since](performance-before-0.2.md).

## Every goal

Give the first column to the command of the row's [setup](#setups). Two times with a slash are p50 / p99, and figures with commas are separate turns.
A bold result misses its goal. The setup *small* was last used for release 0.1 and just after it, so its figures say little about this code.
`9495da4`+ is that commit with [the allocator's flag](bugs/allocator-pages.md). Each of its figures is from one short turn.

| Benchmark | Measure | Goal | Result | Setup | Commit |
|---|---|---|---|---|---|
| **Speed** | | | | | |
| `pr-run --fleet --quiet 30s` | a run's excess, with 2,000 tenants | 50 / 250 ms | **123 / 1,277 ms**, at a noise of 255 | cluster | `e84e156` |
| `pr-run --fleet --quiet 30s` | its fork; its first connection | | 62 / 219 ms; 71 / 485 ms | cluster | `e84e156` |
| `pr-run --fleet --tenants 100 --size 750MB --runs 100` | its excess, with a tenant of ten times a host's cache; [release 0.2 beside it](cost-of-the-fixes.md) | 250 ms | **292 / 1,033, 307 / 1,058, 391 / 1,510 ms** | far | `9219444` |
| `pr-run --fleet --quiet 30s` | its p99 for a tenant that is only in S3: small; large; from its third run | 500 ms; 3 s; 250 ms | **1,317 ms; 9.6 s; 1,501 ms** | cluster | `e84e156` |
| `pr-run --size 4GB --runs 200` | its p99 for one large tenant; no figure for 20 GB | 250 ms | **503, 309, 301 ms** | small | `d6c68df` |
| `pr-run --floor --runs 40` | its p99 for eight small tenants; no figure for a burst | 50 ms | **257 ms** | local | `9495da4`+ |
| `pr-run --fleet --quiet 30s` | pages asked of page servers, over pages read | 2× | 0.25× | cluster | `e84e156` |
| `pr-run --floor --runs 40` | a run's processor time, over the floor's | 1.5× | **1.9×** | local | `9495da4`+ |
| `pr-run --fleet --quiet 30s` | a primary's commit p99, with runs over without | 1.2× | 1.13× | cluster | `e84e156` |
| `pr-run --fleet --quiet 30s` | deleting a branch, p99 | 20 ms | **213 ms** | cluster | `e84e156` |
| `start` | fork to first answer, over a bare start; with 5 GB; with 10,000 tables | 2×; 1.2×; 1.2× | 0.76×; 1.10×; 1.05× | small | `6dea593` |
| `start` | the fork alone, in the worst of seven turns | 2 / 10 ms | 1.8 / 2.7 ms; but **7 / 28 ms** in a local `pr-run` of `43b55e1` | small | `6dea593` |
| `cold --size 150MB` | key selects and a scan on a new fork, over stock: its host has the pages; it has not | 1.1×; 2× | **2.3× and 2.5×; 4.4× and 2.5×** | local | `43b55e1` |
| `commit --seconds 1 --scale 20` | TPC-B over stock: 1 client; 16 | 0.9× | **0.44×; 0.32×** | local | `9495da4`+ |
| `commit --seconds 1 --scale 20` | TPC-B over stock with standbys: 1 client; 16 | 0.7× | **0.61×; 0.56×** | far | `9495da4`+ |
| `commit --seconds 1 --scale 20` | selects with 16 clients, over stock | 0.9× | **0.32×** | local | `9495da4`+ |
| `commit --seconds 1 --scale 20` | connecting to an awake branch, over stock | 1.2× | **1.42×** | local | `9495da4`+ |
| `start` | jobs a second, over bare starts and stops | 0.5× | **0.47** to 0.54× | small | `6dea593` |
| `pages` | random pages a second, over a bare TCP server | 0.6× | 0.79, 0.80, 0.79× | small | `6dea593` |
| `ingest` | records a second, over crash recovery | 1× | **0.97**, 1.04, **0.94×** | small | `6dea593` |
| **What a run waits for** | | | | | |
| `pr-run --fleet --quiet 30s` | requests to S3 in a fork, its first connection or its drop | 0 | 0 | cluster | `e84e156` |
| `pr-run --fleet --quiet 30s` | quorum rounds for a commit | 1 | 1 | cluster | `e84e156` |
| `pr-run` | quorum rounds for another request of a run; elsewhere the goal is 1 | 0 | **1**, [for safety](../docs/guarantees.md#what-the-guards-cost) | | |
| `pr-run --fleet --quiet 30s` | round trips from asking for a fork to its first answer | 20 | **29** | cluster | `e84e156` |
| `pr-run --fleet --quiet 30s` | dependent reads on the largest tenant | 75 | 70 / **126** | cluster | `e84e156` |
| `pr-run --fleet --quiet 30s` | reads of S3 in an active tenant's run, p99 | 0 | 0 | cluster | `e84e156` |
| `pr-run --fleet --quiet 30s` | pages filled in the background, over pages read | 1 | **1.20** | cluster | `e84e156` |
| **Hard cases** | | | | | |
| `hot-page` | records replayed; p99 through 5 branches | 128; 3× | 64; 1.0× | small | `6dea593` |
| `laggard` | the others' disks; time to vote; commit p99 | 2 GB; 10 s; 1.5× | 338 MB; 1.4 s; 1.46× | small | `6dea593` |
| `history` | stored over readable; commit p99 | 1.5×; 1.5× | 0.07×; **3.0**, 1.5, **2.3×** | small | `6dea593` |
| `bulk --bytes 2GiB` | WAL loaded on one branch; the slowest fork meanwhile; no figure for 20 GB | 200 MB/s; 2 s | **106 MB/s**; 0.65 s | far | `9495da4`+ |
| `large` | a page server's memory, with 20 GiB of dense data on a file system in memory | 1,280 MiB | **1,999 MiB** | not recorded | about `fe15f15` |
| `fleet` | an idle branch's memory; `pr-run` over an empty cluster; a restart | 1 KB; 1.2×; 5 s | 261 bytes; 0.98×; 0.3 s | small | `6dea593` |
| `failover` | a commit's delay; a run's; failed queries | 50 ms; 5 s; 0 | 12 ms; 2.6 s; 0 | small | `6dea593` |
| `failover --faults … --burst` | the longest wait; runs that failed off the struck machine | 2 s; 0 | **5.7 s; 4 of 6,273** | far | `fe15f15` |

Large tenants' runs wait mostly for reads from page servers, one after another. The cluster's slowest runs were nearly all on one of its three compute hosts. [Capacity](../docs/capacity.md) has bursts beside many busy primaries.
Merges and cleanup should reach 500 MB/s on 8 cores, and [reached 785 and 804](performance-before-0.2.md#large-tenants) in one turn each, without a network.

## Setups

Build with `cargo build --release -p silt -p silt-test-s3`, and run as root, which lets nodes raise their priority over computes.

| Setup | Command | Hardware |
|---|---|---|
| cluster | `SILT_PAGE_CACHE=4GiB scripts/bench-cluster.sh … bench` | 14 machines with 56 cores in all, TLS and etcd. A round trip took 2.0 / 9.9 ms through tunnels, and 21 ms to S3 |
| far | `scripts/far.sh bench` | one machine with 32 AMD EPYC cores and 128 GiB, as 14 hosts with TLS and etcd. A round trip took about 2.5 ms, and 21 ms to S3 |
| local | `OBJECT_LATENCY= scripts/measure.sh` | that machine over loopback, with a directory for S3 |
| small | the same | one machine with 8 AMD EPYC cores and 32 GB |

Each command prints its report as one line of JSON, with the seed; [`results`](curves/results) has those of the cluster.
If the benchmark finds a problem, the scripts still print that line, and exit with its `status`.
`SILT` names the binary that is measured and `BENCH` the one that measures it, so two commits can take turns under one benchmark.

Loopback hides every cost of a round trip. So [`far.sh`](../scripts/far.sh) makes network namespaces that are 1.5 ms apart, to which wake-ups add up to 1 ms.
They share processors, the disk and the kernel's page cache, and nothing jitters or is lost. It needs `/dev/net/tun` and a C compiler.

```sh
export SILT_PAGE_CACHE=75MB SILT_MEMORY_CACHE=128MiB       # the largest tenant is ten times a host's cache
fleet="pr-run --fleet --tenants 100 --size 750MB --runs 150 --quiet 3s"
scripts/far.sh bench $fleet
scripts/far.sh bench $fleet --ordinary-branches            # forks with no time to live
scripts/far.sh bench $fleet --fixed-keys --connections 4   # the same tests in every run, side by side
scripts/far.sh --object-tail 200 bench $fleet              # S3's p99 is 160 ms
scripts/far.sh bench failover --faults "$(scripts/far.sh faults)" --burst --largest 3000 --tests 10 --quiet 2s
```

## With load, size and distance

![Excess by runs an hour](curves/images/excess-by-load.svg) ![Excess by the tenant's size](curves/images/excess-by-size.svg) ![Excess by round trip](curves/images/excess-by-distance.svg)

Each point is one far turn of `9495da4`+ with 50 or 100 runs, so **its p99 is its worst run**. Load and distance have eight small tenants, and size has one. No run failed.
The busiest primary fell short of its 20,000 records a second at the highest load (12,700) and at the longest distance (10,400).
[`plot.py`](../scripts/plot.py) draws a point for each line of these files, which are kept with their main figures only. The first point by load is also the second by distance.

```sh
export COMMIT=$(git rev-parse --short HEAD)
job="bench pr-run --quiet 2s --counted-runs 0"
for rate in 6000 20000 60000; do scripts/far.sh $job --runs $((rate < 60000 ? 50 : 100)) --rate $rate; done > journal/curves/results/load.jsonl
for size in 100MB 400MB 1600MB; do scripts/far.sh $job --runs 50 --size $size; done > journal/curves/results/size.jsonl
for ms in 0.5 1.5 5; do scripts/far.sh --round-trip $ms $job --runs 50; done > journal/curves/results/distance.jsonl
scripts/plot.py load size distance
```

## Reading a report of `pr-run`

| Figure or table | Is |
|---|---|
| `excess_p99_ms` | the headline: all runs but the first of each tenant that is only in object storage. `excess_with_cold_tenants_p99_ms` has those too |
| `excess_ms` | the same by kind of migration, kind of fork, size and coldness |
| `noise_p99_ms` | stock Postgres runs each script when its run is due, and then again. This is the second time's excess over the first |
| `excess_over_faster_stock_p99_ms` | the headline against the faster of those two times |
| `round_trip_ms` | from the benchmark's machine to nodes, S3 and stock Postgres, while runs went on |
| `waited_ms`, `dependent_reads`, `object_reads_waited` | [where runs waited](../docs/runbook.md#a-run-is-slow). The slowest are printed one by one, and are under `details` in the JSON |

The benchmark prints its figures and then fails if an answer was wrong, or if the busiest primary stayed under 95% of its rate.
That rate is judged once 200,000 records were due. Whole machines' processor time and bytes include stock Postgres's, unless it is timed with `--stock-afterwards`.
