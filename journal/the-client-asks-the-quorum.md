# The client's side asks the quorum

**The problem.** With [one round for each request](one-round-for-each-request.md), that round began only when the request reached the compute. Across zones a select took 3.9 ms against stock's 1.9,
Django's test suite 72 s against 41, and the median pull-request run lost 190 ms. Two shortcuts had been shipped and withdrawn: [a lease](bugs/frozen-host-keeps-its-lease.md) trusted a clock, and disposable forks gave up fail-over.

**The idea.** A majority that follows the term after the request arrived shows that no successor existed then. It does not matter who asks. So a forwarder on the client's machine asks the acceptors
as it sends the request, and releases the reply when both are back. Elections and stored state do not change, and each failure of the shortcut falls back on the compute's own round.

**Options.**

| Rejected | Counter-example or price |
|---|---|
| A successor needs the consent of the host or the forwarder | One zone takes both, and the branch waits for an operator. A hostile forwarder withholds consent |
| A lease on the host's and the forwarder's clocks | Stale if one hypervisor pauses both |
| Witnesses in the compute's zone | An election must reach them, so the loss of that zone stops fail-over |
| No round for writes, or in `REPEATABLE READ` | `INSERT 0 1` shows that no row conflicts, and a first read must be current |
| The forwarder's round also serves for sequences and second queries | It would remove a fifth of the remaining rounds, but lets a deposed compute hand out locks and sequence values |

A prototype, with 1.5 ms between zones on four overloaded cores, gave these medians:

| | Stock | Before | Forwarder |
|---|---|---|---|
| A select, ms | 1.93 | 3.90 | 2.10 |
| `INSERT … RETURNING` in a transaction, ms | 1.90 | 3.95 | 4.03 |
| A select from the compute's zone, ms | 0.52 | 2.52 | 1.99 |
| Django's rounds in series | | 11,536 | 2,454 |

The third row is the design's limit: whoever trusts no clock and survives the loss of a zone must hear from another zone for each request.

**Choices on the servers' side.**

- *The backend says which replies to hold.* The prototype's forwarder held every reply, so a `BEGIN` in the compute's zone took 2.0 ms in place of 0.4. With `Hold`, all rules stay in `TermGuard`,
  and a test compares 80,000 histories: a `Hold` appears exactly where the arrival's round would have been awaited.
- *A protocol extension and a second message mark a session.* A suffix of the user name would be refused by a gateway of 0.3, and cost a second connection. That gateway rejects an extension in the same round trip, and goes on.
  The extension alone is not enough, because asyncpg passes a URL's unknown parameters on, and a driver that skipped a `Hold` would read stale data.
- *The gateway writes the pass.* In the prototype the backend did. A tenant with a superuser could then have aimed a CI runner's datagrams at any address.
- *The backstop belongs to the compute, not to the session*, so a pool of mostly idle connections shares it. A long result counts its 100 ms from the backstop, or a client that ignores `Hold` would have 200.
- *The fallback can turn `Hold`s off.* Otherwise a session behind a firewall would send a second request through the gateway for each statement, for its whole life.
- *The fallback's secret belongs to the compute.* A session can end, as after `Terminate` or a fatal error, while its last reply is still held.

**A wrong guess.** The prototype let the forwarder's round serve after every read. But bytes can wait in the socket: a client sends `Execute` and `Sync` together, Postgres reads only the first,
waits for a lock, and then reads `Sync`. The compute's own round would be asked after that wait, and the forwarder's was asked before it. So a `Hold` needs a backend that has done nothing since its last reply.
The same condition lets a request that comes in several reads use the forwarder's round, which a direct connection could not.

**No round for a statement that commits by itself.** A prototype skipped the round once a session's last two requests had committed, which took an insert from 1,386 to 749 µs of the nodes' processor time.
That misses a session that alternates reads and writes. The backend now looks at the request's first word, and otherwise waits until the executor shows whether the statement changes rows.
A wrong guess costs only the overlap of the round with planning. A write that commits nothing, such as an update of no row, asks after its work.

**What it gains, in counts.** These are from `silt run --timing` on one machine. The first row was compared with nodes of 0.3. For the others, "before" adds the replies that came behind a `Hold`.

| | Rounds that replies awaited at the compute, before | After |
|---|---|---|
| 200 selects and an insert, in two sessions | 202 | 2, for the greetings |
| 500 TPC-B transactions of one client, and a check | about 2,500 | 4 |
| 4,800 of them from 16 clients on four rows | about 24,000 | 4,456, since a wait for a lock still needs a new round |

Forty inserts that commit by themselves now ask for no round. After the client's startup packet, a login made ahead waits for the gateway, for the host, for the round that admits it,
and for a second round beside the backend's start. It waits for no controller.

**Long requests.** libpq sends a `Bind` of over 8 kB before its `Execute`. If the backend read the two apart, the executor had already started, and the reply waited for a new round.
That hit 77 to 156 of 300 such requests from psycopg. The second read now leaves the guard as one long read would have, so a sleep, a second statement or 100 ms still outdate the round.
The compute's own round from the first read is dropped, and so direct connections still pay a new one. A first draft forgot a parallel worker's sleep between the two reads, which a review caught.
