# Cached pages come through a mailbox

## The problem

Since [no fork may hold the cache's files](bugs/fork-read-later-writes.md), each cached page was a request on a socket. It woke a
worker of the host's runtime, a blocking thread, a worker again, and the backend: 380 µs in all, mostly for waking idle virtual
processors. A pull-request run makes about 1,100 such requests, and they were 70% of what it had lost. It also sent about 350 hints,
nearly all for pages that were cached.

## Options

These times are from prototypes, on an idle machine with 32 cores.

| Way | One page, µs | A run's time in page reads, ms |
|---|---|---|
| The socket, the runtime and its blocking pool | 380 | 402–415 |
| The same, without the pool | | 273 |
| Shared memory, a futex and a thread | 52–79 | 124 |
| The same, and both sides spin | 11–29, but 111–215 on a busy machine | |
| **The same, with the thread on the backend's processor** | **8–9** | **40–42** |
| Keys to encrypted slots, which the backend reads itself | | 27–31 |

The last needs a new format, and hides reads from the host, which should evict and prefetch by them. It can be added in front of the
mailbox, for scans. Today every read passes `Storage::read_cached` or `Storage::read_inherited`.

## The design

A process leases one of its compute's 64 mailboxes, and the host starts a thread for it. The process writes its query and its
processor there, and wakes the thread. That does the same `View::read` as before, and answers with the pages up to the first that is
not cached. The process asks for the rest on its channel, where cancels, timeouts and limits are as they were. A hint takes the same
way, so one for cached pages never reaches the runtime.

- **The mailboxes are in the control block.** A file for each process would have to be sent as a descriptor. A hostile Postgres could
  leave those unread, and descriptors in flight count against a limit for the host's whole user.
- **The host may end a lease at any moment**, and does after two idle seconds. Waiting for the process to let go would have a stopped
  one keep its thread. But a process may then be copying pages that turn to zeros, or write its query over its successor's. So it
  checks the lease again after the copy, and the answer repeats the query.
- **A page is read into the host's own memory first.** Reading it straight into the mailbox would save a copy. But its slot may have
  just gone to a page of a later LSN, and Postgres would see that before the checksum failed.
- **The process yields up to 16 times before it sleeps.** A sleeper is woken on an idle processor, away from its thread. A fork hardly
  ever yields, since the thread's shorter slice displaces it at once. A primary's slice is as short, and it yielded 0.01 to 0.9 times a page.
- **The thread does not pass a miss on by itself.** That would save no wake-up, and a cancel on the channel could overtake it.
- **A process gives up on its mailbox after 250 ms**, and asks on its channel. That covers a stalled disk and a host that has gone.

The channel still looks in the cache, for pages after a miss, for those that have just arrived, and for processes without a mailbox.

## What it gained

[With real round trips](first-steps-back-to-speed.md), a run's median excess fell from 1,040 to 696 ms, and its p99 from 1,923 to 1,495 ms. Each side had one turn of 100 runs.

Counts for each cached page, over the backend and the whole host, from `perf stat` while a new fork read 10,000 pages. It was a debug
build on an overloaded machine, so its times say little. The random reads ran three times, and the others once.

| | System calls, before | after | Context switches, before | after |
|---|---|---|---|---|
| Random reads | 13.4–14.1 | 3.1–3.5 | 8.3–8.7 | 2.0 |
| A bitmap scan of 5,000 pages, each with its hint | 16.2 | 5.9 | 9.1 | 4.1 |
| A sequential scan | 1.7 | 1.6 | 0.23 | 0.17 |

The three calls are a wake, a `pread` and a wait. In 10,000 random reads the backend slept 6 to 20 times, where it had 3,700 to 7,700,
and threads changed processor 34 to 45 times, where they had 850 to 2,600. A first connection makes 12 requests on channels, where it made 54.

## What it costs

- A process that reads after a pause waits for one request and a new thread. A miss takes two more context switches.
- A mailbox in use takes a thread and up to 128 KiB ([now 512](scans-through-the-mailbox.md)), and a host has at most 1,024. Beyond the limits, reads are as slow as before.
  Tenants and their branches share them as they do a controller's connections. Before that, 16 busy forks could take all.
- The threads run at the host's priority, as the blocking pool's did, and their time is not charged to the compute.
- A scan's pages are copied on the backend's processor, one `pread` each. A hint still takes two context switches.

## Why the threads are not charged to their compute

These were weighed by reading, and none was built.

| Way | Trouble |
|---|---|
| Move the thread into the compute's CPU control group | Only v1 can. Under v2 a process's threads stay within one group that limits memory |
| Give the thread its fork's niceness | Under v2 that ranks it only among the host's threads, whose group outweighs every compute |
| Meter the thread's time, and pause it | A compute has a weight and no quota, so there is no rate to hold it to. It would be slowed on an idle machine too |

The first two would also slow others' cached reads: the thread takes the lock on its parent's cached versions, which all forks of that parent need,
and would wait for a processor while it held that. And a compute can ask on its channel instead, where the host's runtime does the same work.
Charging it all takes the compute reading the cache itself, which is the last of the options above.
