# What a run and a commit cost

With [the preloaded library](preloaded-library.md), a run still missed four goals on 8 cores: its processor time, a
burst, TPC-B and the primary's commit p99. All four are still [missed](../docs/performance.md#against-release-01-on-one-machine).
This page says where the time goes, and what was tried.

The machines were virtual, with 8 cores, and their speed swung by a third between runs. So trust the profiles and the
counts, and no difference in time under 20%.

## The benchmark left out half

`perf` gave a run over 300 ms where `pr-run` said 131. The benchmark summed the nodes and their reaped children. But when a PID
namespace is killed, the kernel reaps its processes and adds their time to nobody's, so the forks' own Postgres was
missing. It now reads the whole machine's time, less its own, for Silt and for the floor. **Earlier figures for sandboxed
computes on one machine are too low**, the 1.6 and 1.8 times the floor among them.

## A run's processor time

Milliseconds a run, from `perf record -a` with the small mix. The last column is net of a profile of the primaries alone.

| | Before | `4c99b46` |
|---|---|---|
| A fork's Postgres: its code and libraries | 72 | 56 |
| allocating shared memory, and faults on it | 20 | 21 |
| reading pages, with the faults on their buffers | 15 | 3 |
| its exit | 14 | 8 |
| loading the program, forking, and other faults | 27 | 21 |
| all else, with the library | 29 | 21 |
| **All of that Postgres** | **177** | **130** |
| The host's runtime: misses, fills, lists of changes | 44 | 35 |
| Page servers' reads | 22 | 26 |
| The sandbox | 8 | 8 |
| Controller and gateway | 9 | 6 |
| The run's WAL, 2 MB and 17 commits (estimated from the table below) | about 35 | about 25 |

The floor is about the bold row. `4c99b46` also has the page cache's later fills, with a fault that was mended since. So the distance to it is pages that a busy parent has changed, then three copies of the WAL.

- **Shared memory** caused 4,300 of a run's 8,100 page faults. Only its first 48 MiB was on huge pages, and only after the
  postmaster had filled it. Postgres's lock and buffer tables, which every backend touches, lie at the other end. Now both
  ends are huge before Postgres sees them, and the buffers become so 4 MiB ahead of the first read into them. What is left is
  the kernel clearing 40 MB, which is dear in a virtual machine that has given that memory back.
- **Bulk WAL** came a page at a time, and the host sent whatever had arrived. Now it waits for a flush, 256 KiB or 5 ms of quiet.

  | Copying a table of 26 MB, six times | Disk flushes | Acceptors, ms | Host, ms |
  |---|---|---|---|
  | sent as it came | 487 to 1,049 | 144 to 368 | 126 to 211 |
  | gathered | 325 to 396 | 121 to 183 | 85 to 156 |

- **Not kept**, since none could be told from noise: half the spare's memory, three runtime threads in place of eight, and
  thin link-time optimization. Full link-time optimization may save 7%, and triples the time of a build.
- **Not built:** forking postmasters from one loaded program. It could save 12 ms, and all tenants would share one address layout.

The start itself is not the problem on one machine. In a trace, 15 ms passed from the gateway's first question to the answer of
`select 1`: 2 for the wake and the election, 5 for Postgres's empty recovery, and 6 for forking and the first backend's caches.

## A burst

At 60,000 runs an hour, runs want 5 cores, the primaries 2 and the benchmark half of one. A slow minute of the machine makes a
backlog, and no order of service removes that. The order decides who waits. 300 runs each:

| Design | Connection p99, s | Refused | Primary's commit p99, ms |
|---|---|---|---|
| 8 young computes | 18.8, 7.9 | 7, 0 | 19, 17 |
| 4 | 4.0, 20.3 | 0, 7 | 10, 17 |
| no limit on the young | 7.0, 6.1 | 0, 0 | 33, 33 |
| 8, and forks in `cpu.idle` | 4.3, 14.9 | 0, 0 | 9, 11 |
| *A later series:* 8 | 6.9, 8.0, 15.7 | 0, 0, 3 | 19, 15, 22 |
| **and the oldest start competes** | 16.1, 3.1, 4.4 | 2, 0, 0 | 21, 14, 16 |

The tenant with the fewest places always went first, so the most popular one bore the whole backlog: the median connection took
0.5 s while its own took 8. Now the oldest start competes with the first for processors. The 16.1 s is from the slowest minute of
that series, in which the median was 6 s. `cpu.idle` protects primaries best, but lets any other busy program starve every fork.

## A commit

A trace of one client's commit, in µs. The rest of its transaction takes 560.

| Waking the host | Checking, and sending to the second acceptor | Its write and sync | Its reply | Waking the backend |
|---|---|---|---|---|
| 38 | 111 | 230 | 24 | 30 |

TPC-B over stock, in medians of seven alternating turns of two seconds, with [switches](cost-of-a-run-switches.patch):

| Design | 1 client | 16 clients |
|---|---|---|
| before | 0.74 | 0.60 |
| **fewer wake-ups** | 0.69 | 0.59 |
| and the backend spins for its answer | 0.66 | 0.57 |
| and every thread on the path spins | 0.83 | 0.39 |
| only two acceptors | 0.72 | 0.63 |
| Silt's directories in memory, and stock's on disk | 1.03 | 0.81 |

**The largest part is the sync**, which three acceptors make on one disk. Spinning meets the goal for one client by taking six cores,
and costs sixteen clients a third. With sixteen, Postgres also flushes one write at a time, so each wake-up is paid under its lock.

"Fewer wake-ups" removed about a third of them, and **gained no throughput**, since none was on the path. Reading a Unix socket
wakes a peer that is blocked reading it, so the answer to a flush now goes through a futex. And the commit position was announced
1 ms after each commit, which woke a timer and three acceptors; now it is 20 ms. We kept both for the work that they save.

## The primary's commit p99

With all directories in memory it rose 1.8 and 3.0 times with runs, and on disk 1.5 and 1.6 times. So it is not the disk. In a trace of the
scheduler, a primary's backend waited over 0.4 ms for a core at 0.3% of its wake-ups without runs, and at 1.7% with them. A fork was in the
way for only 8% of those. Mostly it was another primary's backend or the benchmark's client, on a machine that was about half idle.

## Wrong guesses

- That the announcements were most of the host's runtime's work. It was misses.
- That shorter waits for each wake-up would show in TPC-B.
- That forks ran at a lower priority without cgroups. Each backend began a session of its own, which the host found within a
  second, and a run is over by then. A sandbox is now one session.
