# A fork's first second

**The problem.** A fork's Postgres had [a sixth of a primary's weight, and long time slices](commits-beside-runs.md#second-round-who-gets-a-processor), to shield primaries' commits.
But a run is woken 190 times, and waits for a processor each time. With the cores half busy, its SQL took 98 ms longer than stock's, not 41, apart from misses and commits.
In a prototype on `0a3459b5`, ordinary priority gave back 57 and 69 ms of the median excess, in two turns.

| Option | |
|---|---|
| Ordinary priority for good | A fork that rewrites a large table takes as much as a primary for minutes |
| For the first second by the clock | A test suite may take ten seconds to send its first query |
| For a session's first second | Reconnecting renews it |
| **For the compute's first second of processor time** | It covers all of a median run, whose Postgres takes about 0.2 s, and most of a rewrite |

An [earlier trial](crowded-runs.md#third-attempt-huge-pages-lulls-and-turns) of forks that begin heavier showed no gain. All its processors were taken by forks, which then only compete with each other.

**Forking again** would renew that second, and so would a sleep and a wake. So the host charges it to the tenant, who earns half a second each second, and may owe ten.
We first meant to reserve the whole second at the start, but then ten idle forks would use up a tenant's share.
A fork that ends between two looks cannot be read any more, so it is charged the whole 250 ms. Otherwise very brief forks would be free.

The time is read from `/proc`, since not every host has control groups. Where it has none, a shell in a fork can keep a process at ordinary priority by orphaning it in that second.
It could take more than its share there before, by starting processes.

**Placement.** New forks now compete with primaries as equals. So each host reports its primaries' share of its processors, over about ten seconds, and forks avoid a host
where that is 20 points above the lowest. The limit on load still comes first. The 20 points are a guess: about one primary at 20,000 records a second on eight cores.
Hosts that share 26 processors, as in `far.sh`, never reach them.
