# What is idle costs a row

## The problem

Tidewell has 40,000 tenants and makes 6,000 branches an hour, most of which live for a minute or
lie untouched for days. In the Neon that we measured before this project began, an unused branch
held 130 KB of memory. Once written it held 0.6 MB, and 2.1 MB more on each safekeeper. At 100,000
branches, whatever is kept for each one decides the size of the cluster.

## The choice

A branch is rows in the catalog, and no storage node hears of it until it is used. The usual design
attaches each branch to its nodes when it is made, and was not built. That rules out the usual
answers to four questions, and each of ours has a price.

| Question | Our answer | Its price |
|---|---|---|
| Who knows a branch's ancestors? | its lineage travels in the compute's credentials | at most 2,000 ancestors, and [slower reads through the API](hard-cases-of-history.md) when there are hundreds |
| When do acceptors learn of it? | at its first vote | a deleted timeline needs a tombstone, or [an old compute could revive it](review-of-the-log.md) |
| When is its log ingested? | when a read needs it | the first such read waits, and [looks like a frozen server](leaving-a-page-server.md) |
| Who has it uploaded? | acceptors report log that is old or large | a missing manifest never means "no writes": only acceptors can say that |

## How it came out

[The fleet](idle-fleet.md) has the figures. An unwritten branch cost storage nodes nothing in any
run. What written ones cost, and why "no I/O" was at first not quite true, is told there too.
