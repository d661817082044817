# The baseline

Commit `345894c6b8fee8a15addcfaabbe2b1889ccd59d3`, tagged `baseline`, is the first version in which a
pull-request run worked end to end. Later versions are measured against it.

It ran once, alone, on a virtual machine with 8 AMD EPYC cores and 32 GB, as
`silt up --detach && silt bench pr-run --seed 2027`. The benchmark and its stock Postgres shared
those cores. All 1,000 runs succeeded and every answer was right.

| Milliseconds | Runs | p50 | p90 | p99 | Most |
|---|---|---|---|---|---|
| **Excess** | 1000 | 354 | 585 | **1265** | 2274 |
| with a small migration | 700 | 344 | 498 | 885 | 1861 |
| with an index build | 200 | 322 | 488 | 789 | 1580 |
| with a table rewrite | 100 | 648 | 1146 | 1990 | 2274 |
| on a cold tenant | 20 | 308 | 365 | 393 | 393 |
| Wait | 1000 | 416 | 678 | 1745 | 2906 |
| of which the fork | 1000 | 3.4 | 4.8 | 8.0 | 31 |
| the connection | 1000 | 66 | 111 | 185 | 423 |
| the migration | 1000 | 57 | 246 | 1352 | 1943 |
| the tests | 1000 | 263 | 385 | 627 | 1504 |
| The same SQL on warm stock Postgres | 1000 | 42 | 113 | 481 | 546 |
| Busiest primary's commit, without runs | 14,402 | 1.05 | 1.76 | 2.75 | 8.2 |
| with runs | 300,137 | 1.22 | 2.26 | 5.86 | 85 |

The p99 of excess misses its goal of 250 ms five times over, and the primary's p99 rises 2.13 times
against a goal of 1.5. It made 2,357 runs a core-hour, primaries included, and stored 3.31 bytes for
each live byte.

The time is not in the start. It is in the tests, which take 263 ms on a cold compute against about
40 on a warm one.

## The burst failed

With `--burst`, on a second machine of the same kind, runs arrived faster than 8 cores could finish
them and nothing turned them away. Hundreds of computes piled up, writers were discarded because
they heard from no majority for 10 s, and the compute host grew to 14.6 GB and was killed by the
kernel. There is no figure for it.
