# What the fixes since 0.2 cost

One machine with 32 AMD EPYC cores and 128 GiB ran nothing else. Round trips took 2.2 to 2.4 ms. The commits took turns, each on a new seed:

```sh
SILT_PAGE_CACHE=75MB SILT_MEMORY_CACHE=128MiB scripts/far.sh bench pr-run --fleet --tenants 100 --size 750MB --runs 100 --quiet 3s
```

| Commit | Excess, median / p99 in ms | Quorum rounds of the median run |
|---|---|---|
| `59b2372`, release 0.2 | 229 / 1,200; 167 / 1,353; 172 / 818 | 0 |
| `6e926a5` | 288 / 1,012; 304 / 2,278; 334 / 1,000 | 105 or 106 |

All 600 runs had every answer right. The median rose by about 130 ms. The ranges of the p99 overlap, so they show nothing.
In 0.2's second turn the machine waited 177 s for its host's processors, and in the others 2 to 21 s.

The median run now waits 150 to 155 ms for quorum rounds, since [its fork is no longer disposable](bugs/forks-of-runs-did-not-fail-over.md).
That is enough to explain the rise, but no fix was timed by itself. The other fixes' entries give their costs as counts of requests.

## With the fixes of cluster version 5

| Commit | Excess, median / p99 in ms |
|---|---|
| `59b2372` | 156 / 518; 75 / 1,056; 136 / 608 |
| `9219444` | 292 / 1,033; 307 / 1,058; 391 / 1,510, in a turn whose machine was starved |

No run failed. The goal for a primary's commit p99, with runs over without, was missed in all three turns, and met by 0.2.

## With the fixes of cluster version 6

| Commit | Excess, median / p99 in ms |
|---|---|
| `59b2372` | 131 / 1,259; not kept / 974 |
| `caf2f63e` | 294 / 1,060; 300 / 872 |

The third turns' figures were cut from the output. Two later comparisons, with `7caccce3` and `2504eea7`, lost their medians and p99s to wrong filters
on that output, so the fixes since `caf2f63e` are unmeasured. In the last, the benchmark succeeded in all three turns of `2504eea7`, and in two of 0.2's.
The last run that each turn listed had an excess of 404, 396 and 385 ms with 103 to 110 quorum rounds, against 185, 249 and 191 ms with none.
