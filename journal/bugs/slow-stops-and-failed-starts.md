# A host's restart, a failed start and a full host emptied unlogged tables

[Clean stops](../clean-stops.md) made a stop take up to minutes, and made a start's checkpoint void what was saved. A second reading looked for
code that assumed otherwise. A paused postmaster stood in for a long save.

| Seen | Cause | Fix |
|---|---|---|
| A host got SIGTERM, a client connected again, and 1,000 rows were gone | Heartbeats ended with the signal. The host soon counted as lost, and the new writer fenced the save | Heartbeats and reports go on until the last compute has stopped |
| A host could not make a scratch, and the next start found no rows | The checkpoint was appended before Postgres was launched | The postmaster comes first. With a spare that takes no time |
| A full host refused starts for a minute beside an idle compute | None gave way while any was stopping, and only the idlest was asked whether it could | A stop is waited for one second, and the idlest that can stop does |
| `silt compute stop` succeeded although the save had failed | Only the host's log had that | The host tells the controller, which ends the lease and fails the request |
| Displacement chose the compute that was saving, which it kills after 1.5 s | It prefers one that is stopping anyway | Among equals, one with unlogged data goes last |

**Options for the stopping host.** Keeping its port open would have it refuse starts as busy, which a cluster of one host passes on to the client. Heartbeats that
say "not serving" need no change in controllers: such a node gets no work and is not down. They say so only after a second, so that a wake still waits out
the quick restart of an only host. `silt status` shows a host in a long stop as starting.

**Cost.** A branch whose stop is held up is now unreachable until that ends, where it used to move after a few seconds. The host's other branches move as soon as they have stopped.

**Left.** A start that failed after its checkpoint was still a crash, and so was a displacement that found no other victim. Both were [mended later](stops-that-became-crashes.md).

**Tests.** `compute/slow_stops`, and `host/displacement.rs`.
