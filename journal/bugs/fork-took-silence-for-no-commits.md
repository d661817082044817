# A fork took silence for "no asynchronous commits"

**Found by** a model's outside test of the log. The case of a silent host was a documented limit.

**Seen.** A fork succeeded without commits that its parent had acknowledged, and kept: when the parent's host paused for 2 s, when the acceptors'
disk stalled for 3 s (34 to 38 of 50 rows), and just after a disposable parent's WAL had moved.

**Cause.** [The first design](fork-missed-asynchronous-commits.md) asked the host only on evidence of such a commit, and took every lack of evidence for its absence.
Acceptors that had not heard the writer for 3 s were left out. New members said "none" of a writer that they had never heard. A candidate's vote erased what
its predecessor had told. Every error of the host but `Busy` was success.

**Fix.** A head needs one of three proofs.

| Proof | When |
|---|---|
| A quorum that has heard the writer knows of no later commit | nearly always, in the round that a fork takes anyway |
| The host has saved what it had | the catalog has a writer |
| The writer is fenced, so parent and fork lose the same commits | it is over, has lost its lease, or no acceptor has heard it for 8 s |

Otherwise the request fails as `unavailable`. Clients repeat it for 10 s, so a fork of a parent whose host has died still succeeds. A restore asks for the same proof
before it is recorded. A deletion, and the state that a reset discards, do not: their fence must not wait for a host.

The fence uses the vote by which a writer defends its term. Acceptors refuse that once they follow a later writer, so it cannot hit one that was woken meanwhile.

Acceptors forget a sleeping branch, and then say "unknown". With no writer in the catalog that is enough, unless a lease on that timeline was ever ended without its host's word.
The timeline's row now records that. A controller of 0.2 drops the field, which only gives up this case.

| Also weighed | Why not |
|---|---|
| Fence whenever acceptors do not know | the first fork of every sleeping branch would wait for two more rounds with a flush |
| Fence as soon as the host counts as down | a fork would turn a pause of 3 s into lost commits |
| Store the LSN on the acceptors' disks | an asynchronous commit would wait for a flush |

**Cost.** One catalog read for a sleeping parent that its acceptors have forgotten. Up to 8 s for a parent whose host is silent with such a commit unsaved,
or while most of its acceptors restart or are replaced.

**Missed at first.** [A tail on the third acceptor](crashed-parent-recovered-what-its-fork-lacked.md), and [how new members count silence](fork-fenced-a-short-pause.md).

**Tests.** In `branches/asynchronous_commits`, those with `silent_host` in their names, and `asynchronous` in the acceptor's tests.
