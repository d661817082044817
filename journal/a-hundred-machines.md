# A hundred machines, and a real S3

Silt had run on 17 machines, and its object storage had been a directory or our own test server.
[capacity.md](../docs/capacity.md) has the final figures; this is how they came about.

## The benchmark

`silt bench scale` applies a quarter of the target's load, and a cluster of 25, 50 or 100 machines gets
one, two or four copies. We chose that over one load for all sizes, because the whole load does not fit
on 25 small machines, and one generator could not drive it. The copies meet through a tenant that each
creates, so they need no clock and no channel of their own.

Its clients outlive faults. A writer whose connection broke locks its counter's row, which waits for
its old transaction, and must then find every acknowledged commit and at most one more.

## What stopped scaling

The two suspects were already gone: a busy acceptor writes to etcd once a second, and API clients
choose their controller by tenant. These were left.

| Found | How | Change |
|---|---|---|
| A host's report read one row for each awake tenant, and an acceptor's two for each WAL, each in a request of its own | reading; 1,409 reads a second for 500 computes and no runs | reads that wait together share a request |
| The queue of tasks was read to its end four times a second, and etcd 3.4 visits every key of a range whatever the limit | reading; not measured | the range ends at the present |
| Every host was called for every deleted branch, and a silent one held the task for 2 s | reading; not measured | one call for 250 ms of deletions, which nothing waits for |
| 1,293 of 9,631 runs were being uploaded when they were deleted | the first hundred machines | see below |
| Four starts hung for 30 s when a zone was lost | the same | see below |
| One of a run's seven commits only deleted a backstop task | 273 commits a second for 34 runs | it goes with the deletion's last transaction |

**Batches, not a cache.** A controller could have kept each tenant's owners for some seconds, which
saves the keys as well as the requests. But routes would then be stale in a new way, and a batch
changes no answer: it is sent after each of its reads began. The cache was not built.
**The batches gained less than we expected.** At 25 machines and 15,000 runs an hour, etcd went from 1.2
cores to 1.0, on other machines and with other changes. Commits, not reads, are most of its cost.

**Runs that were uploaded.** From a quarter of its disk on, an acceptor asked for the upload of every
timeline above the average. Six primaries fill that quarter, and 250 quiet computes make the average
tiny, so we take it that every run was above it. It now asks for the largest that hold 80% of the bytes.
**That only halved it:** 898 of 13,002 runs were still caught. Just after the primaries are trimmed, the disk
probably still counts as filling, and runs are then the largest that it holds.

**A route in one zone.** A compute knows three page servers for a shard, and they were chosen with no
regard to zones. With 5 of 16 in the lost zone, one in 18 of its shards had all three there. A running
compute got new routes with its host's next report; one that was starting did not. Routes now span three
zones, and a lost shard goes to the server that its readers have already moved to.

**A session that outlived its gateway.** In the second loss of a zone, a primary on a surviving host stopped
for good. A backend was idle in a transaction, and its host was on the tenth retransmission to a gateway that
no longer existed. Keepalive does not probe while bytes are in flight. Sessions have no `TCP_USER_TIMEOUT`, on
purpose, since that also ends a client that is slow to read. The host now polls `TCP_INFO`, and ends a session
whose peer answers no retransmission. (Counting unanswered window probes too ended a live peer in the test.) The first loss did not show this, and a killed process cannot:
its kernel answers with a reset.

| Runs an hour at the peak | 25 machines | 50 | 100 |
|---|---|---|---|
| `6595881`, 48 at once | 123,721 | | |
| with the batches; control machines of 4 cores | | | 382,675 |
| `e24a532`; control machines of 8 cores | 170,497 | 307,449 | 524,977 |

The last row also has a cheaper start and page cache, so its gain is not that of these changes.

## What is left

- **Pings grow with the square of the cluster.** The idlest host used 0.22 cores among 25 machines,
  and 0.29 among 100. Pinging a sample would end that, but the diagnosis counts on every peer's word.
- **Primaries are placed by count, when they are still idle, and never move.** In one run five of 13 shared
  a host of 2 cores. Forks avoid such a host, but its own commits are slower.
- **One page server can be the limit.** Before `1abc1e8`, a bug in the hosts' prefetch saturated the owner of
  the popular tenants, and four runs took over 45 s while three other page servers were half idle.

## Ceph

`scripts/radosgw.sh` starts one monitor, one disk and the gateway in about 20 s. Of eight racing
conditional puts exactly one won, in each of 100 rounds, and no test found a difference in behaviour. Five
tests damage the objects' files, and keep the test server. What did differ was the operator's first
mistake: with a wrong key or no bucket, `silt up` waited for a minute and then blamed the controllers.
A controller now exits and says which. An acceptor or a page server still only reports it, since commits
and reads go on without object storage.
