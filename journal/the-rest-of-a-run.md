# What the rest of a run is made of

**The problem.** With the forwarder and the early start, the excess was 163 to 169 ms at the median and 371 to 393 at the p99, against goals of 50 and 250.
The prototypes had given 103 / 262, and about 55 ms of "slower SQL" had no known cause.

**Method.** `perf record` of every wake-up and system call in a `far.sh` cluster gave single requests, commits, misses and starts step by step.
Another trace timed each request inside the backend, and the gap to the next, for forks and for stock Postgres in the same turn.
Tracing with inherited events makes each `clone` take 3 ms, and real-time priority moves threads between processors, so we took neither for a finding.

## Where the milliseconds were

**The slower SQL was about 105 ms, and two thirds of it was not SQL.** A run has about 184 requests, so 0.1 ms on each is 18 ms.

| Medians, in ms | Stock | A fork |
|---|---|---|
| From a reply to the next request, as the backend sees it | 1.91 | 2.30 |
| `BEGIN`, in the backend | 0.06 | 0.11 |
| A lookup by key | 0.35 | 0.54 |
| A join of two tables by key | 0.49 | 0.76 |

- **The forwarder cost 0.38 ms a request, or 70 ms.** It is woken twice, and each wake-up of an idle virtual processor takes 0.05 ms and finds cold caches. It also sent three datagrams before each request, and they were delivered first.
- **The backend cost about 35 ms more than stock's**, in TLS, the library's hooks, `pg_stat_statements` and cached pages. [No part of that is large](where-a-forks-postgres-works.md). Catalog caches are as cold on stock, and WAL is no cause.
- **A commit takes 2.9 ms because a round trip takes 2.15, not 1.5.** That is what an empty query to stock Postgres takes, with its six wake-ups. The acceptor's flush adds 0.6 ms, and the host's two threads 0.2.
- **A miss took 3.1 ms in the tail, and 4.7 at the median.** A lone one takes 2.4. Its request left after the guesses that it had caused, and its page came behind theirs.
  And while a page server read a batch, for 2 to 4 ms, it saw no other request: Tokio's thread that finds a socket ready runs the task itself, and leaves nobody to watch the sockets.

The prototypes' round trip was 2.0 ms and not 2.4. That is about 25 ms over the 60 or so round trips that a run added to stock's. The rest of their lead was not traced.

## The changes

| Change | Its own gain | How it is known |
|---|---|---|
| A change with `RETURNING` waits for a round after its work only if it may have drawn on a sequence. The planner's hook marks the plans without an identity's default | 25 ms | 10 rounds in 19 ms, from 22 in 44 |
| The forwarder sends a request before its round, and asks none for a lone `BEGIN` or `COMMIT` | about 20 ms, and four questions in ten | the gap between requests fell from 2.30 to 2.19 ms, in one trace each |
| A miss leaves before its guesses, and a backend yields at its mailbox for 0.2 ms, not 16 times | 11 to 16 ms together, which is near the noise | medians of 123, 130 and 113 became 107, 115 and 102, in turns on one seed. A miss in the tail took 2.95 ms, not 3.25 |
| A page server has another thread watch its sockets while it reads a batch | about 0.15 ms a miss | misses in the tail then took 2.8 ms, on other seeds. It was not timed by itself |
| Postgres's first flush returns at once, and the host waits for the quorum before it admits a client | 3 ms by the trace | a start takes 34 to 35 ms, from 35 to 39. It was not timed by itself |

The fleet of 100 tenants with a cache of 4 GiB, 90 runs a turn, in turns on a quiet machine of 32 cores. So each p99 is the worst run. No answer was wrong.
"After" is `5efec00c`, which has other changes too.

| Excess in ms, p50 / p99 | Before | After |
|---|---|---|
| Three new seeds | 166 / 383, 179 / 366, 170 / 635 | **117 / 316, 117 / 289, 127 / 383** |
| Page servers on the hosts' machines, first seed | | 93 / 238 |
| Stock Postgres timed afterwards, first seed, 60 runs | | 165 / 346 |

**Both goals are still missed**, but for the p99 with local page servers, in its one turn. The last row is worse because stock Postgres takes 404 ms on an idle machine, and 450 beside the runs.

**The rise in a primary's commit p99 is mostly the benchmark's.** With runs over without, it was 1.27 to 1.45, and 1.11 in the one turn that timed stock Postgres afterwards.
We infer that the cause is the checkpoint that each of stock's copies forces, on the acceptors' disk.

## What was tried or weighed, and left out

| Option | Gain | Why not |
|---|---|---|
| The forwarder polls for 0.4 ms after each message | none: 130 and 115 against 123 and 107 | |
| It polls for 4 ms, and so throughout a run | about 8 ms: 113 and 102 against 123 and 107 | It doubles the client's processor time, from 112 to 225 ms a run, for a gain within the noise. To try it, set `busy_poll` in `forwarder/src/lib.rs` |
| A foreign key's check counts as part of its statement ([patch](the-rest-of-a-run-foreign-keys.patch), not timed) | the 10 rounds that are left, which take 20 ms | Every answer would still have every earlier commit, but the fault model says that a second query ends what a deposed compute may answer |
| That round begins when the check does | 0.15 ms each, by the trace | It would ask a round for each row |
| A sequence's value needs no round once a saved record covers it | none here, and most of an ORM's | No successor could give that value out, but the fault model says that none is reported |
| The plan's text is searched for a draw | | A parameter of 10 MB becomes 40 MB of text |
| Postgres finishes its start before the election | at most 5 ms more | It needs its first page only as the lease arrives, and the client's login ends 5 ms before it is ready |
| A backend builds the relation cache before the client's does | none here | The client's backend starts as soon as Postgres is ready |
| A tenant in object storage opens with fewer than three requests | 20 ms each | They are the list of manifests, the manifest and a layer. To skip one, the catalog must name the manifest at each upload |
| Spares allocate less | 10 ms of processor time at 8 MiB | They have allocated 16 MiB, not 48, [for some time](where-a-forks-postgres-works.md#a-spares-memory) |

## What is left, against the roofline

Medians in ms, at the 2.15 ms that a round trip took. Medians do not add up exactly.

| Part | Now | This design's limit | Below that |
|---|---|---|---|
| The fork and its connection | 64 | 35: 13 round trips and a backend's 7 ms | |
| 18 commits | 54 | 50: a round trip and a flush each | 30, if acceptors told the forwarder |
| 10 rounds after a foreign key's check | 19 | 19 | 10 likewise, or none with the patch |
| 10 misses | 33 | 22 | 10 with a local page server |
| The forwarder's two hops, and the backend's extra work | 50 | about 25 | |
| The allowance | −113 | −113 | |
| **The excess** | **117** | **about 40** | |

So 50 ms needs nearly every part at its limit. The start is furthest from it, and has no single large step: 19 ms to the catalog's commit, 6 for the election, about 16 more until Postgres is ready, and about 20 for the first backend.
The tail is 50 to 60 misses in series on the busiest tenants, which take 150 ms across the network and 60 beside a page server.

**The boldest option was not built.** A backend could send its reply at once, and the acceptors tell the forwarder when they have the commit, or the compute's later question. That saves half a round trip 28 times, or 30 ms.
But acceptors would keep each forwarder's address, the library would write `COMMIT`'s reply before Postgres does, and other sessions would have to wait for commits that their compute does not yet know to be saved.

## Processor time

These are each role's processes during the runs, less their rate in the three quiet seconds afterwards, so they are rough. They include each run's untimed audit.

| ms a run, in three turns | Before | After |
|---|---|---|
| etcd and controllers | 236, 301, 133 | 157, 190, 139 |
| Compute hosts | 156, 138, 101 | 142, 152, 183 |
| Acceptors | 127, 138, 74 | 129, 106, 144 |
| Page servers and S3 | 124, 133, 99 | 148, 119, 108 |
| All, with Postgres and gateways | 716, 805, 372 | 675, 685, 601 |

That is 5,300 to 6,000 runs an hour for each core, and **the goal of 340 ms is missed**. The changes here do not show in it. On hosts and acceptors the time is thousands of wake-ups of 0.05 to 0.3 ms.
The largest kinds are questions to the term ports, cached pages, and the announcement that follows each lone commit, at about 30, 20 and 20 ms.

## Against release 0.3, under one benchmark

Both clusters were measured by the benchmark and scripts of `6105a35a`, in turn, with 100 runs and a new seed each time, so a p99 is nearly the worst run. No run failed.

| Excess in ms, p50 / p99 | First turn | Second | Third |
|---|---|---|---|
| `0a3459b5` | 317 / 486 | 346 / 539 | 332 / 719 |
| `6105a35a` | 106 / 359 | 104 / 351 | 112 / 457 |

That benchmark connects through a forwarder, which gains nothing on 0.3. Under its own benchmark, 0.3 had 258–270 / 442–480.
The median has fallen clearly. The p99 of these turns is higher than the 289–383 of `5efec00c`, on other seeds, and nobody has found out whether that is noise.
Since that commit a sleeping branch's wake pings its host first, and reads of etcd no longer share requests. The largest tenant's p99 of misses in series was 54–62, against 51–53 on 0.3.
