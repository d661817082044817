# Sharing requests to etcd

**Problem.** The catalog cost a run as much processor time as its Postgres did. The goal was 30 reads and 6 transactions a run.

**How it was found.** etcd's log of requests, on `far.sh`'s cluster, shows every request of one run. Most carry one key, and a request costs etcd a round of heartbeats and TLS
on each member, whatever it carries. A run makes these transactions:

| Transactions | Who waits |
|---|---|
| the fork, and its raise | the client |
| the deletion's two steps, and its raise | the client |
| the announcement, and the end of the lease | nobody at once, but a later login or wake would |
| four that forget confirmed changes, two of the reclaim, and one of the deletion's backstop | nobody |
| up to four raises, which cover all of those within half a second | nobody |

**Options.**

| Option | Verdict |
|---|---|
| Rewrite each chore to work on many runs at once | Not built. The reclaim has ten steps, each with its own reasons for its order |
| Gather requests above the comparison of two members | Not built. One damaged row would fail the reads beside it, and a dispute over one key would repeat all |
| Gather requests inside the client of one member | Chosen. Each read and commit keeps its own second opinion, retries and timeouts |
| Let chores ride on the commits of clients | Not built. A client would wait for the chore's bytes, and a chore that waits must not be watched for being lost |
| Raise less often than twice a second | Rejected. That widens the time in which a restore goes unnoticed |
| End the lease in the deletion's commit | Rejected. The host's report races with it, and a conflict makes the drop slower |

Reads that run side by side now leave as one transaction that only reads. Chores run *at leisure*: they read at common ticks of 250 ms, and commit at ticks of 500 ms,
as transactions nested in one. Commits share a request only if none writes what another reads or writes, since etcd makes all comparisons first.

**Result.** These are requests to etcd, from its own log, for 30 runs at 6,000 an hour on one tenant, less those of the same cluster with no runs. Each is from one turn.

| | Reads a run | Transactions a run | Reads a second with no runs |
|---|---|---|---|
| Before | 41 | 13.4 | 134 |
| With shared reads | 37 | 11.7 | 99 |

**That misses the goal, and gains less than the list of chores suggested.** At 6,000 runs an hour few chores meet at a tick, and a read that two members answer counts twice.
An earlier count of 115 reads and 26 transactions had not subtracted what the cluster does without runs. What is left is 4.5 raises a run, each with three reads, and five transactions with
their second opinions that a client or a later login waits for. Six transactions would take raises that are rarer, or that are part of those commits.

**A wrong guess.** At first a controller forgot all its confirmed changes in one transaction, as before. A tenant's audit log has one mark, which each of its changes replaces. So on a busy tenant
that transaction lost at nearly every tick, the marks stayed, and other controllers raised the edition to clear them. Each mark now has its own.

**What it costs.** A deleted fork's space returns about three seconds later. A confirmed change stays marked for up to a second, and a read of it in that time takes a raise.
With a backlog of tasks, new ones do not wait.

**Taken out again.** Reads no longer share requests, nor wait for ticks, because [that crashed etcd 3.5](bugs/shared-reads-crashed-etcd.md). So the figures for reads above no longer hold. Commits still share.

**Counted again**, from the log of a single member of etcd, for 30 runs at 6,000 an hour with one controller, less the same cluster without runs. It is one turn, on a busy machine.
A run made 22 reads and 14 transactions. With three members most reads are made twice, and each transaction adds one. So the goal is still missed.

| Transactions a run | For |
|---|---|
| 4.9 | acceptors' marks, which they store at once whenever they become busy, and once a second while they stay so |
| 3.0 | the fork and the deletion's two steps |
| 3.0 | raises |
| 2.4 | the announcement, the reclaim and the end of the lease |
| 0.9 | tasks and confirmed changes, which share requests |

Of the reads, 5.4 are of the edition and the raises, mostly the check after each copy to object storage. Slots take 3.3, timelines 2.8, and no other table more than 2.
