# S3, etcd, zones and Kubernetes at full size

A study of release 0.3 compared Silt with what these services document. Nothing here ran on Amazon or on Kubernetes.

## SlowDown

**The problem.** One cold scan took 24 requests for layers, and 907 while the store answered 503 for ten seconds. The hedge fired inside the client's first back-off,
a failed wide read became narrow ones, and each failure added a HEAD with retries of its own.

**The choice.** One limit for each process, under the client's retries, so that no caller can get round it. Hedges and that HEAD are left out while it holds.

| Option | Verdict |
|---|---|
| Halve the requests that are open at once, as the study advised | At one, a store that refuses in 20 ms still gets 50 a second, and one slow upload holds up every read and the check of health |
| **Halve the requests a second** | Chosen. It is what S3 limits |
| Let downloads yield to reads | Not built. A read queues behind the downloads that are waiting, of which there are at most 32 |

The tests count requests in virtual time. 24 readers that hedge and retry against a store that refuses everything send fewer than 60 in ten seconds.
The rate rises by three with each answer, so it recovers from its floor in a few seconds. A store that refuses one request in ten at any rate is slowed far more than it needs.

## etcd

A run writes 18 revisions and 8.7 KB, so an etcd with default settings filled in about a day. Controllers now compact it, at a revision that they saw five minutes before.
They begin only at a quarter of the quota, because compaction reaches other programs' keys too, and an operator may want a longer history. Asking "has anybody compacted?" cannot tell that
operator from one whose retention is too long. etcd tells its quota only from 3.6 on, hence `--etcd-quota`, whose default is etcd's own and so errs towards an early alert.

## WAL between zones

WAL crossed zones 2.67 times: twice to acceptors, and two times in three to a page server. A reader now asks an acceptor in its own zone first, and returns to it every ten seconds if another has had
to deliver. That leaves two crossings, which are compressed with LZ4.

Compression is a bit in the frame's length, which only a writer's channel takes, from protocol version 14 on. Compressing inside the append would do the work once and not twice,
but consensus would then have to know of it, and every acceptor's release would matter to the others' copies. It begins at 1 KiB and not only with bulk, since a busy primary's commits are most of the bytes.
Within a zone nothing is compressed.

## The chart

Kubernetes sets `memory.oom.group`, so one kill for lack of memory ended a host with all its computes. Clearing that, and making control groups, takes a writable cgroup file system.
The host can enable controllers only in a group that it has to itself, so a few lines of shell first move `tini` out.

The chart's command and capabilities ran under `runc` in an emulated machine with cgroup v2 and `nsdelegate`. The container had 1 GiB, `memory.oom.group` and an `oom_score_adj` of 938, as a kubelet gives 16 GiB of a machine with 256. One tenant's query then took all the memory:

| The container | Its sandbox | Another tenant's session |
|---|---|---|
| no added privilege but `SYS_NICE` | Landlock | ended, with the host |
| privileged | namespaces, control groups | went on |
| ten capabilities, with its own cgroup namespace remounted writable | namespaces, control groups | went on |

So the last is the default: it has no devices, and cannot write other pods' groups. The run also showed that the host kept its 938 while its primaries got 500, so the kernel would have preferred the host
to any primary that held under 44% of the memory. The shell now sets the host and `tini` to 0.

Not built: a gateway in each compute pod. Behind one Service a client reaches any of them, and a fork is placed by its pages, so few sessions would gain. Nor does `silt status` warn of `memory.oom.group`.
