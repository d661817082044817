# Pacing the process that writes bulk WAL

## The problem

When page servers fall behind, the host [chooses a rate](long-loads.md) for the writer. It enforced that by sleeping in the thread that
takes Postgres's WAL. WAL is one sequence, so a small commit waited behind every buffered byte of a bulk load: at 1 MB/s, 4 MiB of WAL buffers and
a socket make [three seconds](bugs/bulk-load-stalled-other-sessions.md). The bytes have to be held back before they get an LSN, in the process that makes them.

## Where a process can pause

| Place | Verdict |
|---|---|
| In the write of a relation's page, as the prototype did | Postgres holds the relation's extension lock there, or a buffer's lock. A small insert into the same table waits as long, and no cancel is taken |
| In a read | Others wait for that buffer's I/O |
| In a timer's signal handler, if no lightweight lock is held | Spinlocks do not show in `InterruptHoldoffCount` |
| In the check that the client is still connected, which held replies already use | Autovacuum and parallel workers have no client, and a session can switch the check off |
| The executor's hooks, or `vacuum_cost_delay` | Each covers some commands, and none covers `COPY` or an index build |
| **At `CHECK_FOR_INTERRUPTS`** | Chosen. Postgres takes interrupts only outside lightweight locks and critical sections, and every long loop has one |

`ProcessInterrupts` has no hook. But with `ParallelMessagePending` set it looks for messages of parallel workers, in any process, and resets a private memory
context as it does. Any code may register a reset callback on a context. The postmaster calls that function once, so that the context exists, and finds it as the newest child
of `TopMemoryContext`. That costs the library two offsets in `MemoryContextData`, which it checks by the context's name.

So the library notices a debt where it is called anyway, in reads, writes and at a statement's start, and only sets two flags there.

## Who pauses, and for how long

| Rule | Verdict |
|---|---|
| Each process keeps to the whole rate (the prototype) | Eight writers write eight times the rate |
| One queue of turns for all processes | A small session waits behind a turn of each bulk writer: half a second with eight of them at 1 MB/s |
| Divide the rate by the number of processes that are pausing | A hundred sessions that each write a sixteenth of the rate never pause |
| **One share for each process, which falls while all together are over the rate** | Chosen. It settles where the rate is used up, and whoever wants less than the share never pauses |

Only the first and the last were built. Payments, and not writes, are counted against the rate. Otherwise each megabyte that a writer is charged at once
would cut everybody's share for a second.

A transaction that has written less than 1 MiB is not paused, since it may hold a hot row. Its session pays before its next transaction writes.
A pause while the backend waits for its client would have been cheaper still, but Postgres drops a cancel that arrives then, and the next statement would run.

## Numbers

Four sessions want 400 small transactions a second, which also insert into the table that is loaded. The only page server runs for a twentieth of the time.
Each row is one turn of 10 s, with a debug build on a busy machine.

| Beside | Before: a second; longest | After | WAL before; after |
|---|---|---|---|
| `CREATE TABLE AS` | 27; 5,300 ms | 372; 52 ms | 139 MB; 117 MB |
| eight inserts | 5; 2,706 ms | 377; 34 ms | 23; 27 |
| `COPY` | 3; 4,077 ms | 387; 16 ms | 19; 28 |
| index builds | 161; 3,149 ms | 382; 36 ms | 12; 15 |
| `COPY`, a parallel vacuum and autovacuum | 4; 2,903 ms | 380; 38 ms | 23; 24 |

In the last, the vacuum's leader, its workers and the autovacuum worker were each seen to pause. A timeout of 10 s ended the loads after 10.1 s, and before after up to 11.9 s.

## What is left

- A compute can ignore the rate. The host still holds back all its WAL once it is 128 MiB beyond one and a half times the rate, and counts that in `compute_held_appends`.
- Work that makes no read or write, as a `DELETE` within shared buffers, is first noticed when it has to write WAL itself, or at its next statement.
- A paused transaction keeps its locks on rows and tables for longer.
- When acceptors are the limit, and not page servers, bulk WAL still queues ahead of small commits.
