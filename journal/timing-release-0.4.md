# Release 0.4 against release 0.3

**Method.** The two builds took turns on one virtual machine of 32 cores that ran nothing else, under `far.sh`, with a new seed each time. The benchmark and the forwarder were 0.4's on both sides.
That is harsher on 0.3 than its own benchmark, under which it had 258–270 / 442–480 ms with a large cache: a forwarder adds its hops there, and saves nothing.
Times are p50 / p99 in ms. Each turn of the main job has 100 runs, and no run failed. No turn was repeated.

## A large cache

The new build is `b79f21bc`, which has the release's code. The processors waited for their host for 3 to 20 s a turn.

| | First turn | Second | Third |
|---|---|---|---|
| Excess, 0.3 | 336 / 504 | 333 / 506 | 325 / 572 |
| Excess, 0.4 | **25 / 169** | **21 / 159** | **23 / 113** |
| The same p99, with cold tenants | 206 | 228 | 209 |
| First answer, 0.3 and 0.4, median | 109 and 56 | 106 and 61 | 103 and 56 |
| Misses in series, 0.3 | 4 / 51 | 4 / 51 | 3 / 53 |
| Misses in series, 0.4 | 6 / 41 | 6 / 46 | 6 / 56 |
| A primary's commit p99 with runs over without, 0.3 and 0.4 | 1.19 and 1.28 | 1.28 and 1.26 | 1.23 and 1.41 |
| etcd's reads and commits for each run, 0.4 | 76 and 11.7 | 49 and 10.7 | 65 and 10.4 |

The goal of 50 / 250 is met in all three turns. [About 85 ms of that](the-forwarder-answers-begin.md#what-it-gained) is the forwarder's answer to `BEGIN`, without which the median would miss it.
The build before [whole tables](whole-tables.md) had a p99 of 207, 279 and 697, on other seeds and a noisier machine, so their own gain in time is not established. The worst runs still miss 41 to 56 times.
A primary's commits suffer from runs a little more than under 0.3, though the ranges overlap.

## A small cache, with page servers on the hosts' machines

The new build is `27b47697`. The release differs by its version, a limit on a fill's waiting threads, and a fix for tokens.

| | First turn | Second | Third |
|---|---|---|---|
| Excess, 0.3 | 1,255 / 6,821 | 442 / 1,135 | 442 / 1,493 |
| Excess, 0.4 | 163 / 931 | **58 / 342** | **83 / 1,025** |
| First answer, 0.3 and 0.4, median | 270 and 101 | 126 and 66 | 126 and 75 |
| Misses in series, 0.4 | 34 / 247 | 12 / 105 | 25 / 207 |
| A primary's commit p99 with runs over without, 0.3 and 0.4 | 1.82 and 1.21 | 1.33 and 1.39 | 1.45 and 1.78 |
| Seconds that the processors waited for their host, 0.3 and 0.4 | 1,603 and 485 | 85 and 40 | 70 and 200 |

The benchmark rejected both first turns, since their primaries wrote only 11,233 and 16,730 records a second. The goal of 50 / 250 is missed in every turn.
The tail is 100 to 250 misses in series, of pages for which the cache has no room.

## Commits and selects, over stock Postgres

| Three turns each | 0.3 | 0.4 |
|---|---|---|
| TPC-B through a forwarder, 1 and 16 clients | 0.57–0.58 and 0.48–0.53 | 0.95–1.00 and 0.81–0.85 |
| TPC-B, direct | 0.59–0.62 and 0.55–0.57 | 0.64–0.65 and 0.54–0.57 |
| Selects through a forwarder | 0.46–0.48 and 0.40 | 0.88–0.89 and 0.75–0.81 |
| Selects, direct | 0.48–0.50 and 0.43–0.44 | 0.50–0.52 and 0.43–0.45 |
| The time to connect, through a forwarder and direct | 2.34–2.52 and 2.24–2.38 | 1.20–1.25 and 2.28–2.36 |

`bench replica` ran once, in the noisy first turn. Its lag was 47 / 119 ms, but its writer reached only 10,947 records a second.
