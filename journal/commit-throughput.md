# Commit throughput: fewer wake-ups, and still a miss

The goal for `silt bench commit` is 0.8 times stock Postgres, and ahead of stock with two synchronous
standbys. The first measurement gave 0.30 with one client and 0.35 with sixteen.

All figures are from virtual machines with 8 AMD EPYC cores and one disk, running nothing else.

## Where the time went

`perf record -a` during pgbench:

| Share of all 8 cores | 1 client, 586 tps | 16 clients, 3,674 tps |
|---|---|---|
| idle | 86% | 35% |
| the nodes' runtime threads: two relays, acknowledgements, acceptors' sockets | 6.3% | 26% |
| Postgres | 2.9% | 22% |
| acceptors' committers | 2.1% | 5.7% |
| page servers' ingest | 0.6% | 2.3% |

The largest symbol by far was the unlock at the end of a wake-up, where the time of interrupting
another core shows. No function of ours was near the top. TPC-B is seven round trips. Each
woke six threads where stock wakes two, and the commit wakes five more, one after another.

## What was tried

Each cell is one run of 1 to 3 seconds on a new cluster at scale 30, in transactions a second. Runs
of the same setting differ by up to 15%.

| Design | `select 1` | TPC-B, 1 client | TPC-B, 16 clients |
|---|---|---|---|
| two relays on the nodes' runtimes | 7,918 | 549 | 3,678 |
| both relays on single-threaded *lanes* | 7,863 | 500 | 3,677 |
| the same, polling for 100 µs | 12,474 | 705 | 4,241 |
| the client's socket handed to the host | 9,423 | 594 | 4,309 |
| handed over, on lanes | 9,829, 12,188, 11,338 | 681, 653, 699 | 4,902, 4,635, 4,891 |
| and followers rest for 10 ms | 10,192, 10,490 | 700, 664 | 5,193, 4,972 |
| **and polling for 100 µs** | 15,253, 16,176 | 663, 637 | 5,129, 4,884 |
| and the acceptor syncs on the reading thread | 16,767, 15,720 | 673, 684 | 4,932, 5,010 |
| and commits are announced after 10 ms, not 1 | 16,740, 16,532 | 640, 737 | 4,917, 5,270 |
| and acknowledgements are read on the lanes | 17,232, 15,535 | 776, 722 | 5,071, 5,440 |

- **Handing over the socket** removes a relay. The one that stays is the host's, because it is what
  stops a deposed compute from answering. Giving the gateway the backend's socket instead would have
  moved that check out of the process that knows the term. It works only without TLS on one machine;
  other deployments keep two relays, and get the third row.
- **Polling** takes a trivial query from about 90 µs to 62, and does nothing clear for TPC-B. In a
  second series, 0, 100 µs, 300 µs and 1 ms gave 712, 754, 790 and 830 tps with one client, and
  5,012, 4,682, 4,769 and 4,971 with sixteen (means of three). There lanes polled while any core was
  idle; they now stop once half are busy. A longer window spends a whole core on one client, so the
  default is the shortest. `--busy-poll 0s` turns it off.
- **Syncing on the thread that read the request** looked like 10% in a first run, but `select 1`,
  which cannot be affected, rose 25% in the same run. Repeated, it gained nothing, also without
  polling (664 and 656, 5,324 and 4,447). `block_in_place` has to wake a thread to take over the
  runtime's work, so a wake-up is moved and not removed. It is in
  [`commit-throughput-sync-in-place.patch`](commit-throughput-sync-in-place.patch).
- The last two rows are within the noise, and were not kept.
- One runtime thread in every node (`TOKIO_WORKER_THREADS=1`) gave 0.31 and 0.37 of stock.

The wrong guess was that the disk mattered most, with three acceptors syncing on it. With their
directories in memory, a primary's median commit was still 0.61 ms, against 0.84.

## After the first round

`silt bench commit`, as the ratio of the medians of three alternating turns. Stock runs with
`full_page_writes` off, as Silt does, which makes it faster than its default.

| | 1 client, tps | Over stock | Over standbys | 16 clients, tps | Over stock | Over standbys |
|---|---|---|---|---|---|---|
| before, scale 30 | 389 | 0.30 | 0.53 | 3,655 | 0.35 | 0.49 |
| after, scale 50 | 842 | 0.60 | 0.93 | 5,501 | 0.46 | 0.66 |
| with [acknowledgements on lanes](commits-beside-runs.md) too | 725 | 0.61 | 0.95 | 4,770 | 0.44 | 0.65 |
| after, scale 30, another machine, TLS on every hop of Silt and none for stock | 571 | 0.45 | 0.59 | 3,703 | 0.33 | 0.48 |

The larger scale eases contention for branch rows on both sides, so the rows for 16 clients are not
strictly comparable. With 16 clients a quarter of the machine is still idle. Postgres writes its log
one flush at a time and holds row locks until then, so the length of one commit is probably the
limit, and that is still five wake-ups in a row.

## Second round

A build that noted the time of each step split a lone commit of 0.9 ms, where stock took 0.3:

| Into the host and back, with the relay | To the second acceptor | Its queue | Its sync | Back |
|---|---|---|---|---|
| 295 µs | 134 | 6 | 395 | 67 |

That is after the changes below. The machine's speed swung by half within seconds, so each setting had
a cluster of its own, and they took turns of one to four seconds. These use a small table of accounts
and 50 branches. Transactions a second:

| Series | Design | 1 client | 16 clients |
|---|---|---|---|
| 1, one turn | stock | 654 | 5,496 |
| | Silt | 233 | 2,269 |
| | with no relay: pgbench on the backend's own socket | 350 | 3,464 |
| 2, three turns | stock | 539, 656, 671 | 5,152, 4,557, 4,999 |
| | as it was | 218, 273, 289 | 2,600, 1,612, 2,593 |
| | **the acceptor's lane commits by itself** | 356, 316, 391 | 2,480, 1,764, 3,112 |
| | and **a lane for each relay**, one to a core | 345, 295, 302 | 3,291, 2,215, 2,659 |
| | or polling for 1 ms | 397, 306, 324 | 2,701, 1,765, 2,754 |
| | or that, and polling for acknowledgements | 286, 254, 377 | 2,881, 2,944, 2,896 |
| | or only two acceptors running | 277, 252, 327 | 2,845, 2,992, 2,908 |
| 3, medians of seven | stock | 835 | 7,387 |
| | both changes | 529 | 3,459 |
| | without polling | 421 | 3,421 |
| | with `commit_delay` of 100 µs | 563 | 3,482 |
| | with **two lanes to a core** | 528 | 3,914 |

- **The relay was the largest cost with 16 clients**, and not the commit, as the first round had
  guessed. Eight sessions shared a lane, which spends its time waking others, so queries queued there:
  `BEGIN` took 0.53 ms against 0.24 with no relay. With a lane each it takes 0.20 to stock's 0.13.
  Up to four lanes to a core are allowed, since sessions are often idle.
- **Committing on the lane** takes the wait in the acceptor's queue from 65 µs to 10, and with 16
  clients from 140 to 15. Unlike `block_in_place`, it wakes nobody. The lane first yields once, so its
  other writers join the same sync.
- **Direct I/O** with `O_DSYNC`, in a script with three writers on the one disk: the second finished
  after 352 µs, against 375 with `fdatasync` (medians of five rounds). Page servers would have lost the
  cache that they read recent log from. A first trial had shown 65 µs, with files zeroed in one write.
- **Sending to two acceptors first** can gain no more than running only two, which could not be told
  from the noise. It would delay every commit whose chosen acceptor is slow.

Three designs were thought through and not built:

- **No relay.** The gateway has read the start-up packet before it knows the branch, and a stock
  backend cannot be given a socket afterwards. A BPF socket map could forward in the kernel and check
  the term's lease there. But it needs root and no TLS, has no back-pressure, and hides the bounds of
  messages, by which the host adds its last error.
- **Returning from the write at once, and holding replies in the relay** until the log is saved.
  Flushes would overlap, but every reply of every session would have to wait for the commits in flight,
  since it may show them. And `postgres_fdw` does not pass the relay.
- **The host as a synchronous standby** overlaps flushes too, but a cancelled wait makes an unsaved
  commit [visible](write-is-the-commit.md).

What remains is the design's own. Postgres flushes one write at a time, so with 16 clients a commit
waits for about two flushes, and a flush is four wake-ups and a sync beside two others on one disk.

## Where it stands

`28d9033`, three times each; the reports are in [`commit.jsonl`](results/commit.jsonl).

| Acceptors and standbys | Clients | Silt, tps | Over stock | Over standbys |
|---|---|---|---|---|
| on the same machine | 1 | 718; 688; 789 | 0.64, 0.58, 0.66 | 1.00, 0.97, 1.01 |
| on the same machine | 16 | 4,699; 5,348; 5,095 | 0.58, 0.57, 0.51 | 0.74, 0.85, 0.74 |
| 1.0 to 1.5 ms away | 1 | 333; 339; 334 | 0.26, 0.28, 0.26 | 0.88, 0.86, 0.86 |
| 1.0 to 1.5 ms away | 16 | 2,864; 2,920; 2,888 | 0.28, 0.27, 0.28 | 0.64, 0.65, 0.66 |

**Both goals are still missed**, though one client is level with the standbys on one machine.

For the lower rows, three machines of 2 cores each had an acceptor, and two of them a standby as well.
Everything else stayed on the first, where `silt bench commit --seconds 5 --replicated-url URL` ran.
Silt and the replicated Postgres both used TLS, so Silt had two relays. The stock Postgres alone had
neither TLS nor a network. Distance does not help us: a primary with standbys waits
for them outside the lock on its log, so its round trips overlap, and ours follow one another.
