# A benchmark that can show the tail

The fleet's p99 of excess should be 250 ms, but one run on stock Postgres held against another had a p99 of 305 ms. Stock was timed
afterwards, when the hypervisor stole a third as much. A primary at a quarter of its rate passed. And a slow run could be traced only with a patched build.

## Stock Postgres beside each run

Each timing needs a fresh copy of its tenant, of up to 100 MB, and the noise needs a second. Only the last option was built; the others' costs are estimates.

| Option | Why not |
|---|---|
| Make all copies first | tens of gigabytes for 1,000 runs |
| Pause the arrivals to make a batch | queues drain and background work catches up, so it is no open loop |
| Undo each script | a rewrite cannot be undone cheaply, and leftovers would slow stock |
| Copy on the disk, just in time | over 100 MB/s of writes beside both sides' commits; a slower stock flatters Silt |
| **Copy files into a tablespace in memory, two seconds ahead** | |

Such copies force checkpoints, so stock runs without full-page writes and keeps its WAL segments. Both favour stock.
It began 1.2 ms late at the median and 20 ms at the p99. The cost is stock's work on a compute host's machine, and 3.2 GB of its disk for
300 tenants. Silt's load can now slow stock too, so the report also holds each run against the faster of its two stock times. A burst is still timed afterwards.

On an unoptimised build with real round trips, and a load average of 60 to 100 on 32 cores, the noise was still **445 ms** over 331 runs.
Timing side by side removes drift, and no jitter. The noise of a quiet machine has not been measured.

## The primary's rate

The guess was that eight writers were too few. That was mostly wrong. With real round trips, of 20,000 records a second:

| | Records a second |
|---|---|
| 8 writers (a release build, on a quiet machine) | 9,163 |
| 32 writers | 10,634 |
| 32, with shared rows changed in the commit's own request ([patch](primary-with-short-locks.patch)); in a fleet | 17,831 |

Writers queue for the busiest rows, whose locks are held while each pipelined request waits for a quorum round of its own. The last row
was rejected: stock Postgres has no such rounds, so it would hide a cost that is Silt's. Each of the 32 writers keeps a quarter as many
check runs, so the busiest tenant's table is as large as before.

## Where a run waited

Replies between nodes already carried counts of round trips. A compute now adds those, and the time, into atomic counters: two readings of
the clock and three additions for each miss, commit or quorum round, and nothing for a page from a mailbox. Labels in Prometheus would
have meant a series for each fork, and figures in the drop's reply would have made the drop wait for the host. So they are read by one more request, only when asked for.

Its first use showed that a busy tenant's fork of a fork, and a reopened branch, wait for S3 twice before Postgres starts.
