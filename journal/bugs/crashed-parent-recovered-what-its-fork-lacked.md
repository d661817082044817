# A crashed parent recovered commits that its fork lacked

**Found by** a model's review of the fix for [forks that lacked asynchronous commits](fork-took-silence-for-no-commits.md). 0.2 has it too.

**Seen.** Two acceptors stalled for a second, then the host and all acceptors crashed. A fork made before the third returned had 0 of 20 acknowledged asynchronous commits.
The parent then had all 20.

**Cause.** With no writer in the catalog, a quorum that had forgotten the branch was believed. The third acceptor held a longer log, which the next election chose.

**Fix.** Such a head stands only if every member answers and none has more. Otherwise the controller wins a term, which settles the end for parent and fork alike.
It remembers the term and position that it has settled, and requests that see the same head share one attempt. One that loses to another controller's fence asks for the head again.

| Also weighed | Why not |
|---|---|
| Mark the timeline when a writer ends uncleanly | a host's report does not say how a compute ended, and crashes under 0.2 have no mark |
| Always fence | the first fork of every sleeping branch would wait for two rounds with a flush |

**Cost.** Once for each sleep of a parent and each controller: one more round, with no flush. If an acceptor is away, up to 1 s and a fence instead.

**Test.** `a_crashed_parent_recovers_none_that_its_forks_lack`.
