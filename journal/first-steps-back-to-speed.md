# First steps back to speed

**The question.** The correctness review had [made a run 4.5 times as long](performance-of-earlier-commits.md#what-the-correctness-review-cost), even over loopback.
More bug fixes followed `76ae5b6`, and then three changes for speed. What did each cost or gain, with real round trips?

## Method

```sh
cargo build --release -p silt -p silt-test-s3
scripts/far.sh bench pr-run --seed 424051338 --runs 100 --quiet 3s --counted-runs 0 --stock-at-once 4
```

Each commit was built for release and measured by its own program, named in `SILT` and `BENCH`. Both sides of a series used the newest commit's scripts and test S3 server.
There were two series, each as root on a fresh and otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB and ext4. Commits took
turns, each with a fresh cluster, and none had a warm-up. The tenants were the default eight, of up to 90 MB.

In the first series a round trip between hosts measured 1.8 ms. A connection to S3 took 21.0 ms and a request on it 20.6 ms, so its delay is applied once.

## Every turn

None of the 1,400 runs failed, and every answer was right. Times are in milliseconds, and steps are p50 / p99. A p99 of 100 runs is the second worst.
The last column is the busiest primary's, which was asked for 20,000.

| Series, turn | Commit | Excess, p50 / p90 / p99 / most | Fork | Connect | Tests | Drop | Records a second |
|---|---|---|---|---|---|---|---|
| 1, 1 | `76ae5b6` | 1,230 / 1,703 / 1,983 / 1,998 | 158 / 269 | 222 / 333 | 1,253 / 1,949 | 168 / 302 | 6,180 |
| 1, 2 | | 1,324 / 1,800 / 2,208 / 2,220 | 163 / 299 | 232 / 347 | 1,338 / 2,044 | 170 / 294 | 5,944 |
| 1, 3 | | 1,219 / 1,623 / 1,893 / 1,931 | 152 / 337 | 217 / 358 | 1,247 / 1,880 | 166 / 307 | 6,206 |
| 1, 1 | `221f99a`, the bug fixes | 1,199 / 1,628 / 1,848 / 2,093 | 150 / 282 | 224 / 318 | 1,214 / 1,845 | 167 / 296 | 6,691 |
| 1, 2 | | 1,247 / 1,729 / 1,989 / 2,068 | 151 / 326 | 228 / 365 | 1,233 / 1,956 | 169 / 301 | 6,612 |
| 1, 3 | | 1,241 / 1,601 / 1,945 / 2,010 | 153 / 295 | 226 / 354 | 1,235 / 1,936 | 168 / 295 | 6,467 |
| 2, 1 | `76ae5b6` | 1,214 / 1,597 / 1,833 / 1,855 | 149 / 286 | 216 / 441 | 1,208 / 1,865 | 163 / 285 | 6,356 |
| 2, 2 | | 1,275 / 1,714 / 2,114 / 2,143 | 150 / 281 | 223 / 357 | 1,272 / 1,958 | 167 / 301 | 6,069 |
| 2, 3 | | 1,325 / 1,666 / 2,088 / 2,102 | 176 / 308 | 215 / 347 | 1,328 / 1,994 | 169 / 287 | 5,944 |
| 2, 1 | `d052f33`, with [fewer waits for S3](raises-off-the-start.md) | 1,040 / 1,579 / 1,923 / 1,995 | 148 / 216 | 64 / 184 | 1,242 / 1,980 | 160 / 179 | 6,585 |
| 2, 2 | `60a44f0`, and [mailboxes](mailboxes.md) | 696 / 1,058 / 1,495 / 1,559 | 148 / 218 | 46 / 208 | 983 / 1,669 | 161 / 189 | 6,496 |
| 2, 1 | `9ce31ed`, and [one round for each request](one-round-for-each-request.md) | 413 / 752 / 1,069 / 1,158 | 149 / 214 | 44 / 168 | 683 / 1,342 | 163 / 185 | 9,163 |
| 2, 2 | | 416 / 802 / 1,146 / 1,385 | 150 / 221 | 43 / 201 | 685 / 1,353 | 166 / 194 | 9,266 |
| 2, 3 | | 388 / 793 / 1,268 / 1,366 | 152 / 223 | 45 / 210 | 714 / 1,552 | 165 / 213 | 8,810 |

The last turn had the most interference from the host's other guests, and stock Postgres was about 12% slower in it too. That flatters its excess.

## What each step gained

Each step is held against the one before, and includes the bug fixes that landed between them. **The two middle commits had one turn each**, for lack of time, so
the split is rough: `76ae5b6` alone ranges over 110 ms at the median and 375 ms at the p99.

| Step | Median excess | p99 | Where |
|---|---|---|---|
| The bug fixes | level | level | the primary's commit p99 fell from 19 to 14 ms |
| Fewer waits for S3 | −200 ms | level | the first connection, and the tails of the fork and the drop |
| Mailboxes | −340 ms | −430 ms | the tests and the migration |
| One round for each request | −280 ms | −350 ms | the tests; the primary writes 40% more |

## What is left

The median is still eight times its goal, and the p99 more than four times. A fork and a drop each take 150 ms or more, since each waits for a raise in S3. Tests take 685 ms, where stock Postgres
needs 400 for them and the migration. The three slowest runs of each turn of `9ce31ed` were mostly forks of the past or of forks, with 1.3 to 1.6 s in their tests. They were not profiled.

Not measured: large tenants, bursts, separate machines, loopback, and the `commit` and `cold` benchmarks. The primary never reached half its rate, so the load beside the runs was light.
