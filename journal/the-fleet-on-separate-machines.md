# The fleet on separate machines

**The questions.** One machine holds [a fleet of 300 tenants](timing-the-tail.md), whose largest has 1.5 GB, and all its roles share processors and a page cache.

1. What is the excess of the full fleet, 2,000 tenants of up to 10 GB, when each role has its own machine? Do its slowest runs wait for the same things?
2. How many runs an hour does a cluster carry beside busy primaries, how does that grow with machines, and does it hold through the loss of a zone?
3. Does [prefetching joins](prefetching-joins.md) cut the 10 GB tenant's reads as it does a smaller one's, and what is the excess of release 0.2?

The first and the last need the 14 machines and 56 cores on which `76ae5b6` was measured.

## Two turns of the full fleet

[Another entry](performance-before-0.2.md#the-full-fleet-on-separate-machines) has both. The first had an excess of 423 / 2,773 ms and missed the primary's rate. The second had 75 / 819.

- **Most of that difference is the machines'.** In the first turn, 19 of the 20 slowest runs were on one host that had lost about a twelfth of its time to other guests, and stock Postgres
  ran on another. Its round trip was twice the second's. What the code gained shows in counts: the largest tenant's dependent reads fell from 155 / 296 to 103 / 166.
- **The second turn's noise was 243 ms**, so these machines could hardly show the goal. Tenants of up to 20 MB were at 20 / 230.
- **Its slowest runs are the largest tenant's, and each miss took 4 to 6 ms**, where the median round trip was 1.6. [On one machine](timing-the-tail.md) a miss took little more than a round trip.
  Round trips had a p99 of 21 ms, and large replies are slow in a tunnel, but the page server's share was not measured. At 2 ms, 103 misses would take 200 ms and not 600. It was [traced later](prefetching-joins.md).
- Forks at an LSN have become [cheaper](from-fork-to-first-answer.md) since, which is not timed.

## Release 0.2

One turn of `e84e156`, on other machines again, had an excess of **123 / 1,277 ms**, which is worse than the 75 / 819 before. No run failed, and the primary kept its rate.

- The largest tenant's dependent reads fell from 103 / 166 to 70 / 126, and its excess went from 404 / 1,285 to 483 / 845.
- Tenants of up to 20 MB, which miss about five pages a run, went from 20 / 230 to 70 / 1,165. Of the 25 slow runs that were printed, 22 were on one host.
  That suggests its machine, but its stolen time was not read. The round trip was 2.0 / 9.9 ms.
- A large tenant's second run began while its shard was apparently still being downloaded, and took 8.6 s, with 21 reads of S3.

On one machine with `far.sh`, three commits then took turns: 100 tenants of up to 750 MB, a cache of 75 MB and 100 runs, so each p99 is the worst run.
The earlier two ran with `--ordinary-branches`, and the primary of `76ae5b6` reached half its rate. No run failed.

| Seed | `76ae5b6` | `83129c8` | `e84e156` |
|---|---|---|---|
| 145809788 | 2,169 / 6,311 | 1,085 / 8,341 | 240 / 1,156 |
| 873796693 | 1,704 / 7,344 | 795 / 6,931 | 124 / 677 |
| 401342212 | 1,992 / 5,084 | 995 / 6,572 | 196 / 2,608 |

`3d044f4` had 116 to 145 / 620 to 833, with another seed and 150 runs. **So both measurements are worse than before, and a regression is not ruled out.**
Neither pair was timed alternately. The suspects are the prefetching of joins, the allocator's flag and the tasks that send bulk WAL: time each against `c98fc3f`.

## A stand-in without the shard

The two slowest runs of the first turn were forks of a busy tenant of over 1 GB, a quarter of a minute after a shard had moved. They waited for S3 152 and 132 times,
and for 3.6 and 3.2 s. A move downloads first, so it is not the cause. But a busy owner shares a popular tenant's forks with any server of the route, and only the
second of those is a standby. The logs do not say which server answered, so this is inference from the code.

A server now stands in only after it has said that it holds the shard. Until then the fork goes to the owner, and makes the other download.
Allowing only the standby would have been shorter, but a shard under 1 GiB has none, and a tenant could then use two servers and not three.

## A burst and a lost zone

[Capacity](../docs/capacity.md) has the figures. The clusters had 136 and 232 cores. One machine had run the same faults at 20,000 runs an hour, [in a development build](single-failures.md).
Controllers do not grow with the cluster, so they got the whole rate and all the tenants. Primaries do, so we ran 8 and then 20: each 20,000 records a second cost 3.1 and 3.3 cores.

- **Forks waited for S3 throughout the outage** on the smaller cluster. That is [mended](bugs/witnesses-and-a-lost-zone.md), and was not timed again.
- **A page server that is down for seconds loses all its shards**, sleeping ones too. While 330 moved a second, a commit to the catalog took 51 ms. A sleeping tenant's shard could wait until it is used.
- **Primaries reached 73% and 62% of their rate**, and single transactions took seconds before any fault. The twentieth tenant has 1,500 hot rows for 32 writers, so row locks that are held
  across slow round trips are our guess. Stock Postgres was not run beside them, which would tell.
- **One transaction took 29 s**, longer than the outage. Its client may have waited for a gateway in the lost zone, as tokio-postgres does. It was not traced.
- In the largest turn a fork took 408 ms before the fault. The machine of the controller that took all requests had 3.3 of its 8 cores stolen.

### A hundred storage nodes, on an earlier build

`scripts/hundred-nodes.sh` runs 50 acceptors, 50 page servers, two controllers and one etcd on one
machine. [This run](results/hundred-nodes.tsv) was of `6dea593`, on 8 cores of a busy Intel machine.
Each row is one minute. An earlier build on another machine gave the same within 0.1 cores a cell.
With three members of etcd, a second one [confirms](a-second-opinion.md) reads and commits;
that further load was not measured.

| Load | Controllers, cores | etcd, cores | Catalog reads a second | Commits a second | etcd grows by |
|---|---|---|---|---|---|
| None | 0.06 | 0.02 | 20 | 0 | |
| 200 computes awake | 0.14 | 0.13 | 289 | 5 | 1 KB/s |
| And 50 of them committing 40 times a second | 0.58 | 0.61 | 1,252 | 976 | 168 KB/s |
| 200 awake, and the main job | 0.42 | 0.48 | 1,038 | 402 | 78 KB/s |

The two controllers held 80 to 91 MB together.

Nearly all those commits were acceptors recording how far their disks had come, which exposes an old
copy of a disk. In that build a busy one did so 20 times a second. Now it does so **once a second**,
after a burst of up to 40; [its other reports](../docs/internals/acceptor.md#old-copies-of-the-disk) stay in a
controller's memory. So 50 busy acceptors should make about 50 commits a second, which was not
measured again. Without compaction, that fills etcd's default 2 GB in about three days.
