# Overlapping commits

**The problem.** Postgres flushes its WAL under `WALWriteLock`, and our flush is a round to the acceptors. So on a busy primary a commit waited out the rest of
another's round before its own began, and held its row locks throughout. Stock Postgres waits for standbys outside that lock.

**Options.**

| | Why, or why not |
|---|---|
| Return from the flush at once, and hold replies back | Other sessions, and foreign servers, would see unsaved commits |
| Return at once, and wait where Postgres waits for a synchronous standby | A cancel ends that wait, unless signals are blocked around it. It needs each version's `PGPROC`. And only transactions wait there, so truncations, relation maps and checkpoints would each need an argument of their own |
| Keep the lock, and have those who queue for it send their WAL ahead | The next holder flushes up to the newest record, whose round has only just begun. Not built |
| **Give up the lock inside the flush, and take it again before returning** | Chosen. Postgres publishes the flushed LSN after the flush returns, so that still means saved, for every caller of `XLogFlush` and for hint bits. The wait is in a critical section, where no cancel or termination is acted on |

**The catch.** `XLogWrite` ends by copying its process's `LogwrtResult` to shared memory, without looking whether another process has got further. If the shared LSN went
back, Postgres would write WAL buffers again that have been reused. Returning in order of arrival was the first idea, and is not enough: the WAL writer aims at an older LSN than
those before it, and a backend that needs a buffer writes with no flush at all. So after taking the lock again, the library raises the variable to the shared LSN. If that takes in a write which
nobody has waited for, it waits for that too, under the lock. A flush at a segment's end also keeps the lock, since it comes in the middle of Postgres's loop over pages.

The variable is `static`, and Debian strips its symbol. But the exported `GetXLogWriteRecPtr` overwrites it with the shared LSN. A compute's first flush notes which of the program's static words
hold an LSN of the page just written, calls that function, sees which one went back, and restores it. That needs no structure's layout. It does rely on the shape of `XLogWrite`'s last lines, so read them for each new major version.

**Batching.** The lock used to gather commits into groups. Now the host does: while a commit is under way, the next append leaves no sooner than 300 µs after the last, about one sync of an acceptor.
A lone commit never waits for that. The flush message is gone: both sides count writes, and the host ends a whole group's wait with one futex call.

Transactions a second with 16 clients on one busy machine, in builds without full optimisation, and with sessions' own rounds switched off. Two turns of 3 s; processor time is that of all nodes, without Postgres.

| | Inserts | µs for each | TPC-B |
|---|---|---|---|
| Under the lock | 3,495; 4,322 | 354; 289 | 1,583; 1,459 |
| Overlapped, each appended as it comes | 3,940; 6,346 | 471; 344 | 4,109 (in a lull); 1,621 |
| **300 µs apart** | 4,102; 6,086 | 387; 275 | 1,646; 1,469 |
| 800 µs apart | 3,838; 5,483 | 347; 241 | 1,658; 1,726 |

One client's inserts did not change (1,075 and 994, against 1,009 and 981), though the host's WAL thread now wakes 1.7 times for each and not 3.4.

**A wrong guess** was that the lock kept the benchmark's primary at 9,200 records a second with 1.5 ms between machines. Overlapped, it reached 9,700, and its commits' p90 fell from 9.0 to 6.7 ms.
With sessions' rounds switched off as well it held its 20,000. Its writers pipeline six statements, and [each waited for a round](one-round-for-a-pipeline.md) in turn.

**What a commit costs now.** A release build on the same busy machine, with one client. Each cell is microseconds of processor time and times scheduled, for one transaction.

| Threads | An insert | TPC-B |
|---|---|---|
| Three acceptors' lanes | 759, 13.4 | 1,946, 35.8 |
| The host's runtime | 254, 8.1 | 1,219, 40.0 |
| The host's lane, which reads acknowledgements | 176, 4.2 | 601, 18.7 |
| The host's WAL thread | 122, 2.2 | 164, 2.6 |
| Page servers' ingest | 40, 0.5 | 164, 1.9 |

Three fifths of the lanes' time is in system calls, and the largest single item is waking another thread. The commit itself has four wake-ups in a row: the WAL thread, an acceptor, the lane and the backend.
The rest is sessions' rounds, which pass through the host's runtime both ways. They are about three quarters of TPC-B's column, and the next thing to shorten.

A trace also showed the saved position being announced a millisecond after commits, which wakes the host's runtime and every acceptor. A busy writer now announces at most 100 times a second, not 1,000. That was not timed by itself.

**Against standbys.** `scripts/far.sh bench commit` with 16 clients at scale 20 gave 0.39, 0.56 and 0.55 of stock Postgres with two standbys, in three short runs of differing builds. The first was on the quietest machine. **The goal of 0.7 is missed.**
With the client a round trip away, stock waits for eight round trips in a transaction and Silt for thirteen, since five statements each confirm the term. That puts the roofline near 0.62.

**Tests.** `log/overlapping_flushes`, on Postgres 15 to 18.
