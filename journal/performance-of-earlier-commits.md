# Performance of earlier commits

These figures are of release 0.1, of `d6c68df` and of the correctness review (`16b7321`), as they were written down then.
[Performance](../docs/performance.md) has the current ones, and the commands.

**In the customer's shape, `d6c68df` misses the main goal about fifteenfold.** The p99 of a pull-request run's
[excess](../docs/performance.md#the-main-job) should be 250 ms. With [a fleet on separate machines](#a-fleet-on-separate-machines)
it is 3.4 to 4.6 s, as it was in release 0.1; only the median has improved. [On one machine](#against-release-01-on-one-machine)
it has fallen about tenfold for a tenant of 4 GB, to 300 to 500 ms, and about by half for small tenants.

The rest of this page is about release 0.1. With small databases on three 8-core machines its p99
was 158, 183 and 207 ms, where the first version had 1,265. But three others gave 154, 269 and 319
with code that is about as fast, and a 32-core machine gives 253 to 311. It grows with the database,
to seconds at 900 MB. A fork answers sooner than a bare Postgres starts. Cold scans and commit
throughput miss their goals by far. No benchmark on this page got a wrong answer.

[The table of targets](#every-target) is from `6dea593`, the code of release 0.1, unless a row names another commit. Worse
runs are included. Unless it says otherwise, one virtual machine with 8 AMD EPYC cores, 32 GB and one
disk held the whole cluster, the benchmark and stock PostgreSQL 15, without TLS. Several such machines
were used. Their hosts had other guests, and the same commit differed twofold between two of them, so
compare only within a machine. **Everything ran as root.** An ordinary user's computes start more
slowly, and that was not measured. The reports are in [`results`](results), those of `6dea593` in
`release.jsonl`.

## What the correctness review cost

**Every other figure on this page is from before the review, which made a pull-request run 4.5 times as long.** The fixes were measured
only together, but three are the likely causes:

- Computes [read cached pages through their host](bugs/fork-read-later-writes.md), so that no fork can see its parent's later ones.
- Each commit [first asks the acceptors for the time](bugs/frozen-host-misdates-a-commit.md).
- Each request [asks a quorum](one-round-for-each-request.md). These runs waited for one before each answer, and each 8 kB of a long one.

Before the last two, at `e50de08`, a run took 3.6 times as long and commits were as fast as ever. Both are round trips, so they will cost more across a network.
These are medians and ranges of three runs each, in turn, on one machine with 32 AMD EPYC cores. Each had a fresh cluster, and ran as root.

| | Before, `83129c8` | After, `16b7321` |
|---|---|---|
| A run's excess, median | 61 ms (56 to 71) | **601 ms** (565 to 611) |
| its p99, of 100 runs | 235 ms (213 to 254) | **1,309 ms** (1,301 to 1,325) |
| A run's whole wait, median | 163 ms (162 to 166) | 740 ms (705 to 744) |
| of which the fork | 4.0 ms (3.9 to 4.1) | 6.8 ms (6.6 to 6.9) |
| and the first connection | 35 ms (33 to 37) | 56 ms (54 to 57) |
| Processor time for a run | 234 ms (55 to 323) | 583 ms (513 to 693) |
| A cold select, mean, with its pages on the host | 0.27 ms (0.26 to 0.29) | 0.95 ms (0.93 to 0.99) |
| A cold scan of 200 MB, likewise | 51 ms (50 to 64) | 375 ms (358 to 384) |
| Commits a second, 1 client | 455 (445 to 470) | 184 (154 to 193) |
| 16 clients | 3,295 (3,087 to 3,608) | 1,142 (1,028 to 1,145) |
| Selects a second, `pgbench -S`, 1 client | 4,974 (4,737 to 5,030) | 1,657 (1,534 to 1,866) |
| 16 clients | 67,621 (65,731 to 69,986) | 16,646 (15,761 to 16,789) |
| `COPY` of 96 MB to the client, MB a second | 150 (149 to 158) | 16 (15 to 19) |

```sh
silt up --detach
silt bench pr-run --runs 100 --rate 6000 --quiet 4s --counted-runs 1 --seed 551903
silt bench commit --scale 10 --clients 1,16 --seconds 3 --rounds 1 --seed 551903
silt bench cold --size 200MB --selects 3000 --rounds 1 --seed 551903
silt tenant create reads && url=$(silt url reads/main)
pgbench -i -q -s 10 "$url" && pgbench -n -S -c 1 -T 5 "$url"
time psql "$url" -c 'copy pgbench_accounts to stdout' | wc -c
silt down
```

## Against release 0.1, on one machine

`d6c68df`, with [the preloaded library](preloaded-library.md) and the host's page cache, and release
0.1 took turns. Each group of rows is one virtual machine with 8 cores, and each turn had a new seed and 200
runs, so a p99 is the third worst. No run failed, and every answer was right
([`against-0.1.jsonl`](results/against-0.1.jsonl)).

| In each turn | Release 0.1 | `d6c68df` | Goal |
|---|---|---|---|
| **Small tenants: excess, p99, ms** | **655, 867, 615** | **487, 168, 313** | 100: **missed** |
| p50 | 119, 175, 114 | 40, −9, 19 | |
| processor time of a run, ms | 544, 434, 462 | 406, 272, 235 | |
| pages asked of page servers, over pages read | 1.9, 2.0, 1.8 | 0.12, 0.14, 0.11 | 2: met |
| pages filled in the background as well, over pages read | | 0.26, 0.26, 0.23 | |
| the delete, p99, ms | 254, 253, 233 | 12, 7, 9 | 20: met |
| the primary's commit p99, with runs over without | 2.06, 1.42, 1.87 | 2.23, 1.30, 0.91 | 1.2: **missed** in two |
| **A tenant of 4 GB: excess, p99, ms** (0.1's third turn was cut short) | **3,576, 4,491** | **503, 309, 301** | 250: **missed** |
| p50 | 1,095, 1,088 | 83, 74, 60 | |
| processor time of a run, ms | 966, 935 | 115, 178, 168 | |
| pages asked over read | 24, 24 | −0.03, 0.04, −0.02 | |
| filled in the background, over read | | 1.1, 1.1, 1.1 | |
| **TPC-B over stock**, 1 client | 0.52, 0.56, 0.51 | 0.67, 0.64, 0.63 | 0.8: **missed** |
| 16 clients | 0.55, 0.50, 0.56 | 0.69, 0.55, 0.69 | 0.8: **missed** |
| 16 clients, over stock with standbys | 0.76, 0.68, 0.80 | 1.04, 0.97, 1.01 | 1: level |
| selects only, over stock | 0.54, 0.60, 0.53 | 0.88, 0.82, 0.82 | |
| a new compute's selects / scan, over stock, if its host has the pages (one turn) | 3.2 / 6.5 | 1.2 / 1.0 | |
| if it has not | 3.1 / 6.8 | 2.3 / 1.1 | |

The machines' speed drifted. Stock Postgres is timed after the runs, and counts and processor time are net of what
the primaries use alone, so a small figure is imprecise and some came out negative.

Single runs of `10548f1`, a little earlier, are in [`preloaded-library.jsonl`](results/preloaded-library.jsonl).
A run's processor time was 1.8 times the floor's with small tenants, and 1.6 times at 4 GB; the goal is 1.5.
**A burst is still too much for 8 cores:** 152 of 600 runs were turned away, where 0.1 turned away 199.

## A fleet on separate machines

### With the library and the page cache

**`d6c68df` has not moved the tail, and costs more.** The benchmark and the machines are as [below](#release-01),
but each compute host has 4 GiB of page cache where 0.1 had 1 GiB. The clusters were not the same ones as 0.1's, so
small differences mean nothing. No run failed, and every answer was right.

| Milliseconds, p50 / p99 | First cluster | Second | Third | Release 0.1 | Goal |
|---|---|---|---|---|---|
| **Excess** | 132 / **4,608** | 429 / **3,413** | 229 / **3,889** | 491–626 / 3,643–4,502 | 250 |
| tenants of up to 20 MB | 75 / 1,028 | 268 / 2,183 | 220 / 1,374 | 421–504 / 979–1,118 | |
| 1.1 to 10 GB | 545 / 6,253 | 1,159 / 3,413 | 439 / 5,486 | 916–1,777 / 5,276–5,969 | |
| only in object storage, up to 100 MB: the first run's p99 | 1,086 | 3,020 | 1,533 | 1,748–1,904 | 500 |
| the same at 2.5 GB: the first run | 4,608 | 2,881 | 3,807 | 5,872–7,277 | 3,000 |
| The fork and the connection | 146 / 473 | 148 / 448 | 148 / 475 | | |
| The delete | 34 / 100 | 33 / 57 | 34 / 54 | 64–73 / 136–179 | 20 |
| The primary's commit p99, with runs over without | 1.77× | 0.82× | 1.95× | 1.00–1.25× | 1.2× |
| Pages asked for a waiting backend, over pages read | 0.16× | 0.28× | 0.13× | 9.7–11.2× | 2× |
| **Pages filled in the background**, over pages read | 13× | 8× | 15× | | |
| Processor time of a run, on all machines | 1,864 | 1,630 | 2,319 | 1,104–1,206 | |
| Megabytes on the network for a run | 115 | 76 | 141 | 32–39 | |

Counting the background, as one should, as many pages are fetched as in 0.1. In the first and third clusters the ten
slowest runs were all of one large tenant with a primary, and spent their time in the tests. In the second, most were
index-building migrations of small tenants, which took 2.5 to 6.5 s. Neither has been profiled.

### Release 0.1

**In the customer's shape, release 0.1 (`e8872cd`) misses the main goal fifteenfold: the p99 of excess is 3.6 to
4.5 s.** `pr-run --fleet` has 2,000 tenants of 10 MB to 10 GB, 23 GB in all. Eight have a primary, and half of the others are
only in object storage. [The journal](a-true-benchmark.md) says how it is built and what it leaves out.

Each column is 1,000 runs at 6,000 an hour, with a new seed, on a cluster of its own: three controllers with etcd
(2 cores each), three acceptors (2), three page servers (4 cores; caches of 1 GiB in memory and 4 GiB on disk),
three compute hosts with a gateway (8 cores; 1 GiB of cache), the test S3 server (4) and the benchmark (4). All
but S3 and stock Postgres used TLS. The round trip was set to 2 ms, and measured 1.5 to 1.7 ms when idle; to S3 it
was 21 ms. The machines were virtual, and their tunnels used their own cores. No run failed, and every answer was
right. Three earlier runs, whose counts were lost, had a p99 of 4,277, 3,661 and 3,656 ms. All six are in
[`fleet.jsonl`](results/fleet.jsonl).

| Milliseconds, p50 / p99 | Runs | First cluster | Second | Third | Goal |
|---|---|---|---|---|---|
| **Excess** | 1,000 | 491 / **4,266** | 626 / **3,643** | 506 / **4,502** | 250 |
| tenants of up to 20 MB | 400 | 424 / 979 | 504 / 1,118 | 421 / 1,116 | |
| up to 100 MB | 290 | 412 / 1,691 | 523 / 1,554 | 420 / 1,813 | |
| up to 1 GB | 120 | 763 / 2,956 | 943 / 2,307 | 787 / 1,951 | |
| 1.1 to 10 GB | 190 | 916 / 5,327 | 1,624 / 5,276 | 1,777 / 5,969 | |
| with a primary | 320 | 669 / 4,360 | 1,112 / 4,653 | 1,252 / 4,927 | |
| asleep: the first run | 200 | 404 / 2,136 | 512 / 1,472 | 417 / 1,791 | 250 |
| only in object storage, up to 100 MB: the first run's p99 | 190 | 1,904 | 1,841 | 1,748 | 500 |
| the same at 2.5 GB: the first run | 1 | 5,872 | 7,158 | 7,277 | 3,000 |
| from its third run on | 13 | 2,496 / 4,915 | 2,038 / 5,276 | 2,515 / 4,818 | 250 |
| The fork | | 32 / 103 | 31 / 81 | 27 / 55 | |
| The connection | | 144 / 306 | 143 / 307 | 164 / 284 | |
| The migration | | 74 / 486 | 72 / 870 | 73 / 682 | |
| The tests | | 557 / 3,884 | 663 / 3,819 | 600 / 4,550 | |
| Both on stock Postgres, as far away | | 297 / 441 | 295 / 525 | 321 / 550 | |
| The delete | | 73 / 179 | 67 / 146 | 64 / 136 | 20 |
| The primary's commit p99, with runs over without | | 1.12× | 1.00× | 1.25× | 1.2× |
| Pages asked of page servers, over pages read | | 11.2× | 9.7× | 10.3× | 2× |
| Processor time of a run, on all machines | | 1,206 | 1,122 | 1,104 | |

The tail is in the tests of large tenants, which wait for one page after another. In the table below each
figure is the median of five runs made alone, in the middle one of the three clusters.

| Calls to page servers / pages / reads of object storage | Connection | Migration | Tests (185 statements, 20 commits) |
|---|---|---|---|
| 10 GB, with a primary | 50 / 454 / 0 | 72 / 2,589 / 0 | 1,228 / 47,219 / 101 |
| Small and asleep | 36 / 185 / 3 | 72 / 401 / 0 | 63 / 1,481 / 0 |
| Small, only in object storage | 28 / 163 / 5 | 79 / 515 / 1 | 68 / 1,576 / 48 |

The mean run made 20 to 27 reads of object storage and put 32 to 39 MB on the network. **Take both as lower
bounds.** They are net of what the cluster does without runs, which seems to have included compaction after the load:
one cluster's bytes read from object storage came out negative.

On one machine with 8 cores, in one turn of 200 runs each ([`large-tenants.jsonl`](results/large-tenants.jsonl)):

| Release 0.1 | Excess, p50 / p99 | The floor's p99 | Processor time over the floor | Pages asked over read |
|---|---|---|---|---|
| `--size 4GB` | 306 / 1,369 ms | 163 ms | 6.5× | 25× |
| `--size 20GB`, with objects in memory and 2 GiB of disk cache | 876 / 7,842 ms | 177 ms | 11.2× | 33× |
| The mix of eight small tenants, with [one stall](a-true-benchmark.md#what-went-wrong) | 113 / 1,878 ms | 53 ms | 4.6× | 1.9× |

## Every target

These goals are release 0.1's. [Some are stricter now](../docs/performance.md#what-silt-is-built-for).

| Speed | Goal | Measured | Verdict |
|---|---|---|---|
| `pr-run`: p99 of excess | 250 ms | 183, 207, 158 ms; 253 to 311 in shorter runs on 32 cores | met on 8 cores, [with little to spare](#the-main-job); **missed** on 32 |
| for a cold tenant, of up to 18 MB | 1 s | 148, 156, 142 ms | met |
| in a burst | 1 s | 1,074 ms; 324 ms on 32 cores | **missed** on 8 cores: [below](#with-load) |
| a primary's commit p99, with runs over without | 1.5× | 1.33×, 1.48×, 1.34× | met narrowly; [not in a burst](#with-load) |
| `start`: first answer, over a bare start | 2× | 0.76× (28 ms) | met |
| 20 GB over 10 MB | 1.2× | 1.10× at 5 GB, which is what the disk holds | met as far as measured |
| 10,000 tables over 10 | 1.2× | 1.05× | met |
| the fork alone, p50 / p99 | 2 / 10 ms | 1.0 to 1.8 / 1.4 to 2.7 ms in seven runs | met; [not on every machine](fork-speed.md) |
| jobs a second, over bare starts and stops | ≥ 0.5× | 0.47 to 0.54× in seven runs | level |
| `cold`: selects by key | 2× | 2.0×, 2.3×, 2.3× | **missed** narrowly: [why](cold-scans.md#selects-by-key) |
| a scan of 750 MB | 1.5× | 5.2×, 4.4×, 4.5× | **missed**: [why](cold-scans.md) |
| `commit`: over stock, 1 client | ≥ 0.8× | 0.62×, 0.63×, 0.50× | **missed**: [why](commit-throughput.md) |
| 16 clients | ≥ 0.8× | 0.53×, 0.54×, 0.50× | **missed** |
| over stock with standbys, 1 client | > 1× | 0.99×, 0.94×, 0.83× | **missed** |
| 16 clients | > 1× | 0.70×, 0.79×, 0.76× | **missed** |
| the same 1.0 to 1.5 ms away, 1 and 16 clients, on `28d9033` | > 1× | 0.86 to 0.88×; 0.64 to 0.66× | **missed** |
| `pages`: over a bare TCP server | ≥ 0.6× | 0.79×, 0.80×, 0.79× | met |
| `ingest`: over crash recovery | ≥ 1× | 0.97×, 1.04×, 0.94× | level: [why](ingest-speed.md) |

| Hard cases | Goal | Measured | Verdict |
|---|---|---|---|
| `hot-page`: records replayed; p99 through 5 branches | 128; 3× | 64; 1.0× (4.7× through 500) | met; the ratio is too easy, since HTTP is most of both sides |
| `laggard`: disk; time to vote | 2 GB; 10 s | 338 MB; 1.4 s | met |
| commit p99 meanwhile | 1.5× | 1.46× | met narrowly, and [not in short runs](bulk-writes.md) |
| `history`: stored over readable | 1.5× | 0.07×; with no branch left, 0.36× the live data | met, but [too easy](hard-cases-of-history.md) |
| commit p99 during cleanup | 1.5× | 3.0×, 1.5×, 2.3× | **missed** with object storage on the acceptors' disk: [why](hard-cases-of-history.md#on-a-real-disk) |
| `large`: a page server's memory; opening 2 TB of made-up metadata, in the benchmark's own process | 1,280 MiB; 1 s | 1,104 MiB; 92 ms. With the default caches, 1,765 of 2,048 MiB | met, on 24 cores with files in memory |
| `fleet`: memory and I/O for an idle branch | 1 KB; none | 261 bytes; none | met on average; each of the 2,000 that were written took [13 KB](idle-fleet.md#at-full-size-on-28d9033) |
| `pr-run` over an empty cluster; a restart | 1.2×; 5 s | 0.98× the median wait; 0.3 s | met |
| `failover`: a commit's delay; a run's; failed queries | 50 ms; 5 s; none | 12 ms; 2.6 s; none | met at 36,000 runs an hour, [not at 45,000](#while-a-node-dies) |

Below, figures are from `28d9033` unless they name another commit.

## The main job

1,000 runs at 6,000 an hour, each time with a new seed, and each row on another machine. The
baseline's row is from [its own record](baseline.md). No run failed. Times are in
milliseconds.

| Commit | Excess, p50 | **p99** | Most | Wait, p50 / p99 | Stock, p50 / p99 | Primary's commit p99, without / with | Runs a core-hour | Stored for each live byte |
|---|---|---|---|---|---|---|---|---|
| `345894c` | 354 | **1,265** | 2,274 | 416 / 1,745 | 42 / 481 | 2.8 / 5.9 | 2,357 | 3.3 |
| `96bf42d` | 153 | **464** | 933 | 244 / 741 | 65 / 436 | 2.7 / 5.4 | 2,438 | 3.6 |
| `96bf42d` | 115 | **358** | 646 | 181 / 663 | 47 / 308 | 1.7 / 3.6 | 2,731 | 3.5 |
| `96bf42d` | 113 | **306** | 727 | 186 / 833 | 52 / 361 | 1.7 / 3.5 | 2,414 | 3.8 |
| `28d9033` | 45 | **154** | 311 | 117 / 497 | 45 / 292 | 1.2 / 1.7 | 3,216 | 2.7 |
| `28d9033` | 79 | **319** | 859 | 156 / 594 | 51 / 329 | 1.6 / 2.6 | 2,342 | 2.9 |
| `28d9033` | 58 | **269** | 448 | 125 / 516 | 43 / 286 | 1.2 / 1.9 | 2,941 | 2.8 |
| `6dea593` | 59 | **183** | 705 | 123 / 415 | 41 / 262 | 1.4 / 1.8 | 2,960 | 2.8 |
| `6dea593` | 61 | **207** | 312 | 124 / 506 | 41 / 294 | 1.3 / 2.0 | 2,885 | 2.9 |
| `6dea593` | 52 | **158** | 279 | 121 / 582 | 48 / 458 | 1.4 / 1.8 | 3,035 | 2.8 |

**Do not read the last three rows as a gain over the three before.** The machines differ, and
[in turns on one](#against-the-baseline-and-stock-postgres) the two commits are level.

At the median on `6dea593`, the fork takes 2 ms, the connection 27, the migration 12 and the tests 63
to 66. The slowest runs are mostly ordinary ones that [arrive together](crowded-runs.md).
Runs a core-hour include the primaries' work, and stored bytes include all history.

### Against the baseline and stock Postgres

The [baseline](baseline.md), `345894c`, and `6dea593` took turns on one machine with 32
cores that ran nothing else. A turn was `pr-run --runs 200 --quiet 10s --seed 551903`, which ends by
timing the same SQL on a warm stock Postgres. With 200 runs the p99 is the third worst.

![The p99 of excess in six alternating turns](results/against-baseline.svg)

| Milliseconds, in each of three turns | Baseline | `6dea593` |
|---|---|---|
| **Excess, p99** | **1,349, 2,020, 1,735** | **270, 311, 277** |
| Excess, p50 | 457, 575, 465 | 154, 169, 152 |
| Wait, p50 | 547, 693, 552 | 257, 262, 253 |
| Wait, p99 | 2,224, 3,371, 2,578 | 920, 863, 892 |
| The SQL on stock Postgres, p50 | 64, 78, 59 | 66, 65, 63 |
| The SQL on stock Postgres, p99 | 678, 659, 630 | 674, 623, 658 |
| The primary's commit p99, without runs | 3.6, 4.8, 3.7 | 3.0, 3.9, 3.1 |
| with runs | 5.6, 6.8, 5.6 | 3.6, 4.0, 3.5 |
| Runs a core-hour | 1,768, 1,459, 1,751 | 1,736, 1,692, 1,766 |
| Stored bytes for each live byte | 1.10, 1.12, 1.10 | 1.00, 0.99, 1.00 |

The median p99 fell 6.3 times, for the same processor time. Other guests of the host took 14 s of that
from the baseline's second turn, and under 3 s from any other. With another seed, `28d9033` had
[cut it 4.1 times](results/against-baseline-28d9033.csv). With a third, the two later commits were
[level](results/against-28d9033.csv): 315, 240 and 289 ms for `28d9033`, and 280, 253 and 256 for
`6dea593`. This machine is slower than
those with 8 cores, since [waking an idle core costs more](warm-starts.md#measurements).

### On separate machines

On [16 machines](many-machines.md#again-on-28d9033), 1.1 ms apart, with etcd, S3 and TLS,
1,000 runs had an excess of 464 ms at the median and **1,031 ms** at the p99, and none failed. The
primary's commit p99 rose from 5.6 to 8.6 ms. Each of a run's 175 statements then pays for the
network, while the stock Postgres that it is held against answers over loopback. Doubling the page
servers and compute hosts took the peak from 36,038 to 69,511 runs an hour, in the mean of two.

### While a node dies

`silt bench failover` kills and then freezes each acceptor and page server during the main job. These
[three runs](idle-fleet.md#at-the-peak) were on a machine whose peak was 64,820 an hour.

| Runs an hour | 36,000 | 45,000 | 55,000 |
|---|---|---|---|
| Most delay to a commit from an acceptor | 15 ms | 26 ms | 19 ms |
| Most excess of any run | 2.6 s | **6.2 s** | **66 of 1,833 turned away** |
| Failed queries | none | none | none |

## How the wait grows

Each point is one short run, so a p99 is the second or third worst. Each curve is from one machine,
whose speed drifted by more than some of the steps.

### With load

![Excess against runs an hour](results/excess-by-load.svg)

| Runs an hour (200 runs) | 6,000 | 12,000 | 24,000 | 36,000 | 48,000 |
|---|---|---|---|---|---|
| Excess, p50 / p99, ms | 101 / 757 | 111 / 347 | 155 / 645 | 114 / 543 | 448 / 1,651 |
| The primary's commit p99, ms | 4.8 | 4.3 | 6.0 | 6.0 | 8.7 |

**A burst is about all that 8 cores can take, and easy for 32.** At 60,000 an hour the smaller host is
at its limit, so a slightly slower one falls behind.

| `pr-run --burst`, 1,000 runs | `96bf42d` | `28d9033` | `6dea593` | `6dea593`, 32 cores |
|---|---|---|---|---|
| Runs turned away | 265 | 35 | none | none |
| Excess, p50 / p99 | 8.6 s / failed | 0.9 s / failed | 262 / 1,074 ms | 156 / 324 ms |
| The primary's commit p99, without and with runs | 2.6, 41 ms | 1.3, 7.1 ms | 1.3, 5.2 ms | 2.8, 9.0 ms |
| Its records a second, of 20,000 | 11,538 | 19,382 | 19,985 | 20,230 |

Each column is another machine. [Shorter bursts](crowded-runs.md) on 8 cores ranged from a p99 of
0.8 s to a fifth turned away.

### With database size

![Excess against the size of the largest tenant](results/excess-by-size.svg)

| The largest tenant, about (100 runs) | 9 MB | 30 MB | 90 MB | 300 MB | 900 MB |
|---|---|---|---|---|---|
| Excess, p50 / p99, ms | 33 / 89 | 44 / 117 | 68 / 202 | 109 / 368 | 324 / 6,547 |
| The SQL on stock Postgres, p99, ms | 66 | 122 | 234 | 513 | 4,646 |
| The primary's commit p99, ms | 1.3 | 1.6 | 1.9 | 2.5 | 13 |

**The goal holds only up to about the default of 90 MB.** At 900 MB a rewrite takes stock Postgres
over 4 s, so at this rate several overlap. They then take two or three times as long, and small runs
beside them take seconds too. With another seed, `6dea593` gave 287 / 10,605 ms there. Alone, a rewrite of that size is
[as fast as on stock Postgres](bulk-writes.md).

### With tables and branch depth

![Excess against the number of tables](results/excess-by-tables.svg)
![Excess against the number of ancestors](results/excess-by-depth.svg)

| Further tables (100 runs, two tenants) | 0 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| Excess, p50 / p99, ms | 90 / 252 | 90 / 265 | 75 / 303 | 108 / 293 |

| Written ancestors | 0 | 10 | 100 | 500 |
|---|---|---|---|---|
| Excess, p50 / p99, ms | 80 / 319 | 78 / 173 | 69 / 181 | 132 / 472 |

Both are level within the noise, until 10,000 tables or 500 ancestors.
