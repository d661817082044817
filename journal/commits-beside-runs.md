# A primary's commits beside pull-request runs

The busiest primary's commit p99 should rise no more than 1.5 times while runs go on. In the
[baseline](baseline.md) it rose 2.13 times. It is still a miss at full size.

The trials were `silt bench pr-run --runs 70 --tenants 4 --quiet 5s --seed 5` on a virtual machine
with 8 cores that ran nothing else. Each figure is one trial.

## It is not mainly the disk

The first guess was that commits queue behind the syncs of forks that rewrite tables.

| In memory instead of on the disk | p99 without runs, ms | With | Ratio |
|---|---|---|---|
| nothing | 1.56 | 2.99 | 1.92 |
| the acceptors' directories | 1.29 | 3.29 | 2.55 |
| all the others | 1.53 | 3.15 | 2.05 |

`perf sched` over 12 s of runs then showed cores idle two thirds of the time, and yet some 1,300
occasions on which a thread that was ready waited more than 0.5 ms for one. One commit in a hundred
is 60 of them in that time, and each commit needs about nine wake-ups. No one culprit stood out: the
thread in the way was one of some tokio runtime 449 times, a Postgres backend 300, an acceptor's
committer 107, a lane 95 and ingest 78.

## What was tried

| Design | p99 with runs, ms | Ratio |
|---|---|---|
| [one relay, on lanes](commit-throughput.md) | 4.01 | 2.28 |
| and bulk writes and batches of 128 KiB, not 1 MiB | 4.21 | 2.16 |
| with polling, and 256 KiB | 3.21 | 1.80 |
| with polling, and 1 MiB | 3.38, 3.91 | 1.90, 2.21 |
| and longer time slices for forks and page servers | 3.34, 3.38 | 1.90, 2.07 |
| and acknowledgements read on lanes of their own | 2.84, 2.81 | 1.68, 1.69 |
| **those lanes without the slices** | 2.92, 3.12, 3.88 | 1.47, 1.70, 1.94 |

The last row is a later build, which also has the host's [page cache](cold-reads.md). Its worst trial
overlaps the rows above, so the gain is likely but not proven.

- **Acknowledgements on lanes** is what was kept. They used to be read by the host's runtime, which
  also decodes and copies every fork's pages. Presumably a primary's acknowledgement waited there:
  while the one worker that watches the sockets runs a long task, none does.
- **Time slices.** From Linux 6.12 a thread that wakes displaces one with a longer slice. Giving
  bulk work 4 ms changed nothing that could be told from noise. Backends are scheduled in groups of
  their own, which may be why. It is in
  [`commits-beside-runs-time-slices.patch`](commits-beside-runs-time-slices.patch).
- **Smaller bulk writes** showed no clear gain here.

## With all eight tenants

| | Runs | p99 without runs, ms | With | Ratio |
|---|---|---|---|---|
| before any of this | 100 | 1.62 | 4.68 | 2.89 |
| one relay, polling, the page cache | 100 | 1.81 | 4.48 | 2.47 |
| and acknowledgements on lanes, on another machine | 200 | 2.03 | 4.25 | 2.09 |

Part of the better ratio is a worse p99 without runs. That may be the page servers, which now ingest
every 10 ms in small bursts; it was not looked into.

Not tried: cores set aside for acceptors and primaries, or real-time priority for them.
