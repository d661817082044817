# Stock Postgres gets its own processors in the benchmark

**The problem.** `pr-run` times each script twice on a stock Postgres beside the forks. That took 435 ms of processor time a run, twice a fork's own Postgres, at six times a fork's weight.
On ten cores it raised Silt's p90 by 100 ms, and its own slower times hid that.

**The options.**

| Option | Verdict |
|---|---|
| Time stock Postgres after the runs | It exists, as `--stock-afterwards`, but the two sides then meet different moments of a noisy machine. |
| Give it a machine of its own | The target puts it on a compute host's machine, so that both sides are as far from the client. |
| Set a fifth of that machine's processors aside, with `taskset` | Chosen. The nodes and the benchmark keep off them. |

The report now has the idle, disk-wait and stolen shares of each group of processors. A confined stock Postgres can itself be overloaded, which makes every excess look small,
as [on separate machines](where-the-time-goes.md#wrong-guesses). So the benchmark fails if it begins a tenth of its runs 2 s late. The workload and the scoring are unchanged.

## What it changes by itself

One machine with 32 AMD EPYC cores ran `far.sh bench pr-run --fleet --tenants 100 --size 750MB --runs 120 --quiet 3s` with a page cache of 4 GiB, in three rounds of three turns.
Each cell is the excess in ms, as p50 / p99, and then the median wait. No run failed.

| Round | Release 0.3, old benchmark | Release 0.3, new benchmark | `b8c0b997`, new benchmark | Seconds that the hypervisor withheld |
|---|---|---|---|---|
| 1 | 256 / 508; 857 | 286 / 464; 897 | 279 / 429; 879 | 35 |
| 2 | 315 / 831; 977 | 279 / 1,262; 872 | 388 / 1,023; 1,141 | 1,105 |
| 3 | 410 / 1,295; 1,544 | 319 / 1,545; 995 | 338 / 1,672; 1,065 | 1,392 |

In rounds 2 and 3 the primary missed its rate in every turn, so only round 1 counts as a result. There the change moved the median by 30 ms and the p99 by −44, which one turn cannot tell from noise.
Stock Postgres's own median stayed at 471 ms, and both groups of processors were 70% idle or more. So on 32 cores the old benchmark was hardly disturbed, and the guess that it was came from a smaller machine.

`b8c0b997` has the fixes of roles, times and unlogged tables, and the rewritten path of a fork. It was no slower in round 1, and slower in the two disturbed rounds, in which stock Postgres was slower too.
Its calls to the catalog stayed at 115 a run.

## Again, on a quiet host

The same three rounds with `1e9e9e24`, each turn on a new seed. At most 0.2% of the processors' time was stolen, every primary kept its rate, and no run failed.

| | Release 0.3, old benchmark | Release 0.3, new benchmark | `1e9e9e24`, new benchmark |
|---|---|---|---|
| Excess p50, ms | 256, 266, 270 | 272, 275, 287 | 279, 273, 279 |
| Excess p99, ms | 506, 458, 438 | 555, 431, 450 | 460, 440, 463 |
| Stock Postgres's SQL, median ms | 468, 472, 483 | 456, 446, 462 | 458, 447, 446 |
| Fork and connection, median ms | 100, 100, 102 | 105, 101, 107 | 103, 97, 95 |
| The primary's commit p99, with runs over without | 1.22, 1.20, 1.18 | 1.38, 1.28, 1.31 | 1.37, 1.28, 1.23 |

So the new benchmark is a little stricter. Stock Postgres is 16 ms faster on its own processors, which raises the median excess by about 10 ms. The primary's ratio rises from 1.2 to 1.3, probably because Silt now has 26 processors and not 32.
The fixes and the rewritten fork changed the excess by less than its range.
