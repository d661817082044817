# One quorum round for each request

**The problem.** Since [the lease went](bugs/frozen-host-keeps-its-lease.md), a backend waited for a quorum before every write to its client. The table of
costs showed it: eight rounds in a row for 64 kB, one for a bare `BEGIN`, and one after a commit that a quorum had only just saved. Rounds did not overlap, so
a busy compute's sessions also waited out each other's.

**What cannot be saved.** A thawed machine looks like one that never froze. Unless no successor can exist, word from another machine must come after the request does.
But it need not come after the work, and it need not come twice.

**Options.** Prototypes, with 1.5 ms between zones, on a noisy machine. Transactions a second, with 1 and 16 clients:

| | TPC-B | Selects | After a freeze and a takeover |
|---|---|---|---|
| Each write | 27, 312 | 195, 2,435 | right |
| **Each request** (and still for replies without data) | 32, 439 | 230, 3,489 | right |
| Each transaction | 56, 814 | 227, 3,356 | stale reads, even in autocommit after asyncpg's `prepare()`; locks granted twice |
| In a transaction, the previous request's round | 54, 695 | 223, 3,349 | one stale answer for each session |
| A lease | 52, 714 | 377, 6,266 | stale answers until it runs out |

Only the second is both faster and right. What it gains by itself, in waits one after another:

| | Quorum, before | After | Host, before | After |
|---|---|---|---|---|
| A select | 1, after the work | 1, beside it | 1 | 0 |
| An answer of 64 kB | 8 | 1 | 8 | 0 |
| A commit | 2 | 1 | 2 | 1 |
| `BEGIN`, two inserts, `COMMIT` | 5 | 3 | 5 | 1 |

**Choices within it.**

- *Tickets in shared memory, and a futex.* A reply on the channel would cost a trip to the host even when the round is long over, and would have to be told from a page.
  The counter is the compute's and not the session's, or a late confirmation could reach the next session in the same slot.
- *Sleeps are seen in `epoll_wait`*, which needs no hook for locks, and also catches `pg_sleep` and foreign servers. Waits for the client and for parallel workers are left out, or a long
  result would again pay for each buffer.
- *A second statement is seen in two ways.* The executor's hook sees into functions, and misses `SET ROLE`. The reply's bytes show utility statements, and miss functions.
  A hook for utility statements would count `COPY (SELECT ...)` and `EXECUTE` twice.
- *A commit counts as saved by its LSN.* `synchronous_commit` is no guide: Postgres does not flush a commit that has an ID and no other WAL.
- *`ParseComplete` is data*, since it shows that a table exists. It passes only if all SQL in the request was transaction control.
- *The library counts its own waits.* The host cannot know whether a reply needed its round, and a message to say so would cost a wake-up.

**Cost.** [One running statement can finish](../docs/guarantees.md#a-statement-that-is-running-at-a-takeover) on a deposed compute. A statement that commits by itself
asked for a round that it turned out not to need, [until later](the-client-asks-the-quorum.md). One whose triggers run queries, as foreign keys do, asks twice, and waits for the second as it did before. Acceptors still answer
these rounds behind their committer's flushes.

**Tests.** `compute/thaws`, where rounds never age, as under a clock that stands still. No test stops a kernel's clocks.

**Gain.** [With real round trips](first-steps-back-to-speed.md), a run's median excess fell from 696 to 413 ms, and its p99 from 1,495 to 1,146 ms. The earlier figures are of one turn of 100 runs.
