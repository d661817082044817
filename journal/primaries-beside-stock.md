# Busy primaries beside stock Postgres

**The problem.** Beside a burst, single transactions of primaries took seconds, and nothing showed whether Silt had paused or Postgres had starved them on a hot row.

**The benchmark.** `silt bench primaries` gives the same rows and transactions to direct sessions, to sessions through a forwarder, and to stock Postgres with two standbys. They take turns, so that processor time
can be told apart. Stock Postgres counts records for its whole server, so it is paced by the cost of a transaction that Silt has measured.

A *pause* is time in which a transaction is open and none ends. A transaction has *starved* if 100 that began after it have ended before it.

One turn of `7dcb7349` on 32 quiet cores, with `far.sh bench primaries --tenants 1 --largest 6000 --quiet 6s --tests 10`. At 1.5 ms the runs were a burst of 150, and at 3.5 ms there were 15 at the ordinary rate.

| | Commits a second: alone; with runs | Transaction p50 / longest, ms | Commit p99 with runs, over without | The machine's processor time, over stock |
|---|---|---|---|---|
| 1.5 ms, direct | 495; 427 | 16 / 1,304 | 1.66 | 1.42 |
| 1.5 ms, forwarded | 500; 404 | 17 / 1,159 | 2.02 | 1.84 |
| 1.5 ms, stock | 478 | 8 / 326 | | |
| 3.5 ms, direct | 275; 275 | 30 / 2,570 | 1.07 | 0.81 |
| 3.5 ms, forwarded | 287; 263 | 31 / 2,727 | 1.04 | 1.31 |
| 3.5 ms, stock | 396 | 20 / 1,306 | | |

The processor time includes the client, and at 3.5 ms Silt did less work than stock.

**The stall is starvation, and stock Postgres has it too.** At 3.5 ms it starved 278 transactions, and Silt about 245 on each route. No commit on Silt took over 36 ms.

**A forwarder does not help this transaction.** At 3.5 ms it reaches 14,000 records a second of the 20,000 that are wanted. Commits take as long as on stock, so the extra time is in the pipeline before them.
That has several statements, a foreign key's check and often a wait for a lock, each of which makes the compute ask a round of its own. So the hot row is probably still held for three round trips.

**A mistake.** That turn reported pauses of up to 2.6 s, on stock too. A starved transaction that had begun before the measured time passed for one. That is mended, and the pauses have not been measured again.
