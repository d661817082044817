# The forwarder answers `BEGIN`

**The problem.** The median run's excess was 105 ms, against a goal of 50. [Its parts](the-rest-of-a-run.md#what-is-left-against-the-roofline) were each within 10 to 30 ms of their limits.
That table counts only what Silt adds to stock Postgres, and so hid a wait that both have: 41 of a run's 184 requests are a lone `BEGIN`.
Each takes a round trip, for an answer that is known beforehand. psycopg sends it so too.

**The change.** The forwarder passes a plain `BEGIN` on and answers it at once. The internals have the conditions.
By count that saves 41 round trips a run, which is about 90 ms at 2.15 ms each.

**What kind of gain this is.** A client waits that much less. But storage is no faster, and a proxy in front of stock Postgres could save the same.
The benchmark's stock Postgres has none. A client that connects directly, that gives `BEGIN` options, or that already sends it together with its first statement gains nothing.

## What it gained

The far fleet of 100 tenants with a cache of 4 GiB, in turns on 32 cores, with 100 runs and a new seed each time. So a p99 is nearly the worst run.
One benchmark and one forwarder measured both clusters, and the older hosts do not allow the answer. No run failed or gave a wrong answer.

| Excess in ms, p50 / p99 | First turn | Second | Third |
|---|---|---|---|
| `2f0ebad9` | 111 / 285 | 102 / 303 | 110 / 319 |
| `29e45198`, whose other changes do not aim at a run's speed | **27 / 207** | **19 / 279** | 34 / 697 |

The median meets its goal of 50 in all three turns, and the p99 meets 250 in one. The benchmark rejected its last turn, because the busiest primary wrote 18,804 records a second and not 20,000.
In that turn the machine's processors waited 146 s for their host, against 2 to 79 s in the others.

A primary's commit p99, with runs over without, was 1.49 in the first two turns and 3.66 in the third, against 1.27 to 1.37 before. Nobody has found out why.

## The danger

If the `BEGIN` fails, the next statement is already on its way, and Postgres would commit it by itself. A cancel request that comes late is enough.

| Option | Verdict |
|---|---|
| Hold the next request until the real answer has come | It gains nothing, since that request follows at once |
| Keep the `BEGIN` back, and put it in front of the next request's text | It changes that text, its errors' positions and `now()`, and a syntax error would open no transaction |
| Send it as `Parse`, `Bind` and `Execute` with no `Sync`, so that Postgres skips what follows a failure | The backend is then not at rest, so the next request waits for a round of the compute's. That costs the round trip again |
| **The library gives Postgres nothing more until it is in a transaction** | Chosen. It is one check where Postgres reads |

The library also cuts a read off behind the `BEGIN`. Otherwise a backend that is slow to wake would read both requests at once, and the second would need a round of its own.

The host says at the session's start that its library does this. A host or a gateway that does not know the field leaves it false.

## What it costs

- A failed `BEGIN` ends a forwarded session, where it used to fail only itself. The library does that on read-only computes too, whose `BEGIN` no forwarder answers.
- The transaction starts half a round trip after its client was told so. That shows in `now()` and `pg_stat_activity`, and in no snapshot, since the first statement takes that.

## The test under load

Six psycopg clients ran transactions of two inserts through `silt proxy`, and rolled every second one back. Another session cancelled all six every 2 ms.

| | Transactions that ended as asked | Sessions that ended | Transactions that never committed, but left rows |
|---|---|---|---|
| With the library's check, 20 s | 9,839 | 72 | 0 |
| Without it, 20 s | 5,522 | 68 | 21 |

## Weighed and left out

| Option | Gain | Why not |
|---|---|---|
| Answer the `COMMIT` of a transaction that wrote nothing | 23 round trips | It releases locks, sends notifications and can fail to serialize, so other sessions and the client depend on its outcome |
| Answer `BEGIN` with options, or `SAVEPOINT` | none in the benchmark | They can fail for ordinary reasons, which would then end the session |
| Commit at etcd's leader, and take the second opinion from the nearest member | about 3 ms, by counting hops | The order of members is also what keeps a slow or damaged one last |
| Let a planned Postgres read its first page and finish its checkpoint before its lease | at most 5 ms | In traces the client's login arrived 12 to 13 ms after the catalog's commit at best, and Postgres was ready about 8 ms after that. Autovacuum could then work with no term |
| Announce a fork's lone commits only with heartbeats | about 20 ms of processor time, and no wait | A fork's replica would lag by 250 ms |

A profile of 50 runs found no function of Silt's above 0.5% of the processor time. Switching threads took the most, in every role. The goals for processor time and for the catalog's requests stay missed.

## Why it was taken out

The shortcut could stay only if a client cannot tell it from stock Postgres. A review by a model that had not written it found two differences, both in this entry's own account.

- Under cancels, 72 sessions ended in 20 s. On stock Postgres a cancel fails one statement, and never ends a session. A small `statement_timeout` can do the same.
- The transaction starts after its client was told that it had. A client that reads a clock after `BEGIN` has returned can then get a later `now()`, which stock Postgres never gives.

Neither can be mended while the answer comes before the work. And the gain is not storage's: with a proxy that did the same for stock Postgres, both sides would lose 85 ms and the allowance a quarter of that, so the excess would rise by about 20 ms.
So the table above is the excess with the shortcut, and every later figure is without it, with both sides treated alike. Commit `449a5076` has the code.
