# Timing the tail

**The question.** [Witnesses](catalog-witnesses.md), [disposable forks](disposable-forks.md), [resident shards](resident-shards.md) and
[prefetching](index-prefetch.md) were steered by counts, on a loaded machine. What do they gain in time, and where do the slowest runs still wait?

## Method

There were two series of release builds with Postgres 15, each as root on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB. Each turn had
a fresh cluster and no warm-up. The newer commit's harness, scripts and test S3 server measured both sides, and `76ae5b6` had `--ordinary-branches`.

| Name | Command |
|---|---|
| small | `far.sh bench pr-run --quiet 3s --counted-runs 0` |
| local | the same under `OBJECT_LATENCY= measure.sh` |
| fleet | small, with `--fleet --tenants 300 --size 1500MB`, `SILT_PAGE_CACHE=150MB` and `SILT_MEMORY_CACHE=128MiB`. Turns 2 and 7 had `--counted-runs 1` |

**What failed.** The first series' three turns of `76ae5b6` ended before any run, since the client sent a field that it did not know. The second series'
`90faa99` was built with three attributes on the API's tenant types that mend this. There was time for one turn of `76ae5b6`, so nothing here is three against three.
From turn 8 on, the virtual machine waited for processors, and stock Postgres's p99 about doubled. No turn was repeated or left out.

## Every turn

They are in the order in which they ran, and the second series begins at 6. None of the 1,520 runs failed, and every answer was right. Times are milliseconds, and steps p50 / p99.
Excess leaves out the first runs of tenants that are only in S3, so its p99 is the second worst run of a fleet, and the worst of the others.
Turns 6, 8, 10 and 11 ended with status 1, for the primary's rate. *Stolen* is the seconds that the machine waited for processors, counted over groups of turns.

| Turn | Commit | Shape, runs, seed | Excess, p50 / p90 / p99 / most | Fork | Connect | Migrate | Tests | Drop | Stock's SQL | Noise | Round trip | Records a second | Commit p99, with runs and without | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `43b55e1` | small, 100, 810817203 | 157 / 267 / 441 / 441 | 35 / 115 | 89 / 201 | 28 / 1,030 | 553 / 722 | 49 / 114 | 449 / 1,325 | −20 | 2.47 | 19,853 | 8.4, 6.6 | 14 |
| 2 | | fleet, 200, 377120945 | 396 / 707 / 870 / 1,003 | 37 / 118 | 94 / 256 | 28 / 207 | 768 / 1,257 | 58 / 106 | 471 / 557 | −98 | 2.39 | 19,816 | 7.8, 7.0 | with 1 |
| 3 | | as 1 | 165 / 260 / 401 / 401 | 48 / 120 | 89 / 266 | 29 / 1,022 | 558 / 696 | 62 / 108 | 453 / 1,463 | −67 | 2.47 | 19,893 | 9.2, 6.7 | 2 |
| 4 | | local, 100, 810817203 | 62 / 125 / 165 / 165 | 7 / 28 | 39 / 86 | 13 / 738 | 136 / 218 | 7 / 14 | 114 / 799 | −3 | 0.44 | 20,108 | 4.7, 2.7 | with 3 |
| 5 | | as 1 | 190 / 314 / 431 / 431 | 49 / 194 | 100 / 273 | 32 / 1,455 | 592 / 763 | 71 / 112 | 478 / 1,500 | 78 | 2.55 | 19,637 | 12.5, 7.1 | 49 |
| 6 | `76ae5b6` | fleet, 200, 692048117 | 1,790 / 2,788 / 4,525 / 4,782 | 153 / 278 | 267 / 488 | 118 / 1,415 | 1,606 / 3,855 | 170 / 295 | 473 / 554 | −105 | 2.45 | 11,083 | 21, 25 | 5 |
| 7 | `90faa99` | as 6 | 216 / 537 / 780 / 1,105 | 36 / 102 | 93 / 242 | 28 / 370 | 618 / 1,147 | 51 / 101 | 476 / 573 | −99 | 2.42 | 19,733 | 8.3, 8.1 | 12 |
| 8 | | as 6 | 392 / 977 / 1,659 / 1,681 | 53 / 205 | 115 / 471 | 41 / 566 | 868 / 2,311 | 65 / 219 | 575 / 1,497 | 144 | 2.80 | 18,510 | 24, 9.4 | 467 |
| 9 | | as 6 | 243 / 659 / 1,143 / 1,332 | 44 / 131 | 98 / 245 | 33 / 426 | 737 / 1,625 | 52 / 140 | 526 / 1,033 | 88 | 2.70 | 19,937 | 14.9, 6.9 | 648 |
| 10 | | small with `--ordinary-branches`, 60, 153906482 | 318 / 441 / 746 / 746 | 42 / 116 | 97 / 266 | 39 / 592 | 754 / 1,141 | 61 / 138 | 501 / 1,006 | −70 | 2.68 | 17,716 | 12.4, 10.5 | with 9 |
| 11 | | small, 60, 153906482 | 181 / 341 / 749 / 749 | 54 / 204 | 97 / 302 | 39 / 526 | 581 / 1,207 | 81 / 223 | 509 / 1,053 | −34 | 2.78 | 16,593 | 16, 11.8 | with 9 |

The fleets' excess by class, as p50 / p99. The counts of runs are for turn 2, and for the others.

| Class | Runs | Turn 2 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|
| Busy | 93, 90 | 543 / 1,003 | 2,094 / 4,782 | 363 / 780 | 487 / 1,681 | 391 / 1,143 |
| First run, asleep | 40, 39 | 160 / 604 | 1,255 / 2,389 | 104 / 477 | 222 / 1,659 | 131 / 438 |
| First run, only in S3 | 36, 39 | 175 / 871 | 1,311 / 2,325 | 213 / 825 | 296 / 2,045 | 220 / 783 |
| Second run | 23, 23 | 207 / 712 | 1,575 / 2,860 | 136 / 1,105 | 163 / 977 | 172 / 1,332 |
| The largest tenant | 10, 18 | 699 / 1,003 | 2,244 / 2,644 | 511 / 634 | 678 / 1,041 | 552 / 838 |
| Fork of a fork | 10, 8 | 500 / 731 | 1,696 / 2,304 | 221 / 537 | 359 / 981 | 222 / 627 |
| Small migration | 129, 123 | 494 / 870 | 1,917 / 3,849 | 254 / 780 | 429 / 1,659 | 311 / 1,143 |
| Index-building | 22, 23 | 145 / 733 | 1,439 / 4,782 | 209 / 488 | 367 / 1,396 | 207 / 571 |
| Table-rewriting | 13, 15 | 160 / 481 | 1,694 / 1,970 | 116 / 284 | 163 / 643 | 153 / 289 |

Two short benchmarks of `43b55e1` followed turns 4 and 5, with three rounds each:

| `measure.sh cold --size 150MB`, milliseconds | Stock | The host has the pages | It has not |
|---|---|---|---|
| Mean select | 0.27, 0.28, 0.26 | 0.57, 0.67, 0.62 | 1.23, 0.70, 1.18 |
| Scan | 35, 34, 34 | 84, 88, 83 | 83, 208, 83 |

| `far.sh bench commit --seconds 2 --scale 20`, a second | Stock with standbys | Silt |
|---|---|---|
| TPC-B, 1 client | 59, 60, 60 | 35, 36, 36 |
| TPC-B, 16 clients | 888, 886, 868 | 466, 474, 475 |
| Selects, 16 clients | not timed | 3,326, 3,369, 3,342 |

## What each change gained

- **All together** (6 against 7, both undisturbed): the median is an eighth and the p99 a sixth, beside a primary that now keeps its rate. The worst turn still has under two fifths of the old p99.
- **Witnesses.** A fork's median fell from 153 to 36 ms and a drop's from 170 to 51. Neither had moved [by `9ce31ed`](first-steps-back-to-speed.md), and neither waits for S3 now.
- **Disposable forks** (10 against 11): 137 ms of median excess, and 173 ms of the tests. That is one disturbed turn each, and their worst runs are equal.
- **[Keeping indexes cached](keeping-indexes-cached.md)** (2 against 7): the largest tenant's dependent reads fell from 200 / 245 to 126 / 172. The seeds differ,
  and [TLS in the backend](tls-in-the-backend.md) came between them too, so the fall in excess is not this change's alone.
- Resident shards, the host's cache and the commit path were not timed apart.

**A loss.** With small tenants the first connection's median was 44 ms at `9ce31ed`, and is now 89 to 100. The conditions differ: the primary writes twice as much,
stock Postgres runs beside, and a round trip takes 2.5 ms for 1.8. A guess is that the slow fork used to hide the start of Postgres. Fork and connection together fell from about 195 ms to 125 to 150.

## Where runs wait

| p50 / p99 | Start | Opening | Misses | Cached reads | Commits | Quorum rounds | Dependent reads, a count |
|---|---|---|---|---|---|---|---|
| Turn 2 | 40 / 192 | 8 / 134 | 190 / 591 | 2 / 77 | 54 / 88 | 0 / 68 | 90 / 231 |
| 3 | 42 / 230 | 8 / 205 | 10 / 50 | 1 / 46 | 59 / 157 | 0 / 137 | 2 / 19 |
| 7 | 40 / 195 | 8 / 152 | 114 / 501 | 2 / 65 | 54 / 78 | 0 / 83 | 44 / 177 |
| 8 | 59 / 258 | 14 / 132 | 177 / 859 | 3 / 50 | 73 / 263 | 0 / 111 | 53 / 203 |

Turn 2's twelve slowest runs had 165 to 245 misses, and turn 7's six slowest 150 to 339. None of those went to S3, and they took 2.5 to 3.1 ms each, little more than a round trip.
Only fewer reads can shorten them. With small tenants the three slowest of turn 3 were reopened branches, which are ordinary: about 90 quorum rounds (95 to 136 ms), and two requests to S3 in opening (62 to 71 ms).
A reopened branch in turn 8 still made those two requests.
