# A primary's commits beside pull-request runs

The busiest primary's commit p99 should rise no more than 1.5 times while runs go on. In the
[baseline](baseline.md) it rose 2.13 times. This page has two rounds of work; the second, on
[the scheduler](#second-round-who-gets-a-processor), shields primaries in a burst. At the ordinary
rate the ratio is now 1.4 to 2.1, so the goal is not reliably met.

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

## Second round: who gets a processor

This machine was slower, and its host took processor time in bursts, so that separate runs could not
be compared. Instead a script switched the scheduling of a running cluster every two seconds or less,
during one `pr-run` of about 200 runs. A build that noted the time at each step of every commit gave
over 11,000 commits for each setting. Compare only within a series.

The notes settled where a slow commit waits. These are means for the commits between p98 and p99.5,
in µs, with scheduling as it was:

| Behind another's flush | Client to log write | To the acceptor | Its queue | Its sync | Back | To the client |
|---|---|---|---|---|---|---|
| 4,790 | 1,548 | 490 | 293 | 951 | 188 | 2,851 |

So the acceptors, at which all earlier work had aimed, are a sixth of it. The rest is backends and
clients that wait for a core, often while they hold the lock on the log. And we were the cause: every
node ran with 28 times a backend's weight, a page server's replay included, and launchers inherited
the host's.

| Series | Setting | Commit p99, ms | Median run, ms |
|---|---|---|---|
| 1 | as it was | 14.8 | 625 |
| | real-time priority for acceptors, lanes and mounts | 17.1 | 906 |
| | and page servers at ordinary weight | 13.1 | 690 |
| | all nodes at ordinary weight | 13.8 | 489 |
| 2 | forks, page servers and the host's runtime in one heavy control group | 20.3 | 427 |
| | and short slices on the commit's path | 11.6 | 551 |
| | that group marked `cpu.idle` | 7.5 | 819 |
| | both | 6.6 | 939 |
| 3 | as it was | 11.8 | 545 |
| | short slices on the path, long ones elsewhere, and primaries as heavy as nodes | 7.6 | 434 |
| | and page servers at ordinary weight | 7.9 | 453 |
| | **and forks at a sixth** | 5.8 | 385 |
| | and the host at ordinary weight | 8.7 | 461 |

The medians are of some 45 runs each, which overlap the switches, so they are rough.

- **Real-time priority** sped up the steps that were not the problem, and slowed backends.
- **`cpu.idle`** came within 1.3 times the p99 without runs, but doubled the runs' own time, which
  matters more. Any other program on the machine could also starve such a group.
- **Slices and weights together** were kept. The first round had tried long slices alone. Presumably
  that failed because the kernel divides a slice by the weight, which page servers had plenty of.
- Primaries were left at ordinary weight after all. With a node's weight for each backend, one
  tenant's queries could starve the host that serves everyone.
- A backend starts a session of its own, and so a scheduling group that inherits nothing. The host
  learns of it from its first request to the mount. A control group would be neater, but is not ours
  to make unless an operator delegates one.

As built, `pr-run --runs 110`, once each, in ms. Both builds have the acceptor's shorter path, and
the second also has a lane for each relay and the warmer starts:

| | p99 without runs | With | Ratio |
|---|---|---|---|
| before | 2.68 | 5.41 | 2.02 |
| after | 2.39 | 3.56 | 1.49 |

**That did not hold.** A later build, with faster bulk writes and scans and so with sharper bursts of
work, gave 2.09 over 200 runs, and then 2.05 and 1.39 in two more switching series. In those, nothing
else helped: primaries as heavy as nodes (5.1 ms against 4.6), launchers as light as forks too (4.5),
or lighter acceptors (4.5 against 3.7) and a lighter host too (4.0). In the worse series, bulk log was
being written during two fifths of the slow commits. Their largest single step is the last, to the
benchmark's own client, which shares the machine at ordinary priority.

A journal of its own for bulk log was not built. Bulk batches were near a fifth of the slow commits,
whose wait in the acceptor's queue was 0.1 of their 3.4 ms, and both journals would share one disk.

## Bursts

At ten times the rate, 8 cores finish about 35,000 runs an hour of the 60,000 that arrive. A profile
of ten seconds of that, with the changes above:

| Share of the machine | |
|---|---|
| Postgres: SQL, the primaries' included | 26% |
| Postgres: all else, of which exits are 4% and making shared memory 2% | 15% |
| lanes: relays, acknowledgements, and the acceptors' small commits | 12% |
| the host's runtime, and its mounts' threads | 8%, 8% |
| page servers: reads; ingest and layers | 5%; 3% |
| reading ahead for new computes | 4% |
| acceptors' bulk commits | 3% |
| the benchmark | 3% |
| controller and catalog | 2% |
| idle | 7% |

We expected to find waste in stopping computes, in autovacuum or in ingesting branches that are about
to be dropped. But a dropped branch's Postgres is killed, not shut down, and all ingest together is 3%.
Primaries take about two cores whatever runs do, so the earlier figure of 1.4 core-seconds a run was
mostly theirs: one more run costs a third to a half of one. No one item is the third that would have to
go. **The burst's goal stays missed on 8 cores**, though it is [met on 32](performance-of-earlier-commits.md#with-load).

What could be done was to shield primaries. The scheduling above keeps the busiest at its full 20,000
records a second, where it fell to 11,500, and halves its p99. And the host admitted too much: four
computes to a core. `peak --runs 250 --at-once 48`, once each, with eight of the computes primaries. The rates
include runs that were turned away, of which the lower limits had more, but under a tenth:

| Computes in use at most | Runs an hour | Primary's commit p50, ms | p99 |
|---|---|---|---|
| 32 | 33,915 | 4.8 | 21.7 |
| 20 | 41,042 | 2.9 | 13.1 |
| 14 | 40,963 | 2.0 | 9.2 |

A lower limit on all computes would let a few long jobs keep everyone out. So it counts only those
under two seconds old, one to a core, and only while no core is idle. With that,
`pr-run --burst --runs 400` turned 78 away, and finished about 36,000 an hour. The primary kept its
rate, at a commit p99 of 11.6 ms, against 1.9 without runs and 47 before these changes.
