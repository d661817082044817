# The main job on 17 machines

[The deployment guide](../docs/deployment.md) was followed on virtual AMD EPYC machines with 4 GB a
core: three controllers with etcd (2 cores each), three acceptors (2), four page servers (2), four
compute hosts (4), a gateway (4), the test S3 server (2), and the benchmark (8). All but S3 used TLS.
Opening a TCP connection between two took **1.0 ms** at the median. Traffic went through tunnels that
used the machines' own cores, and the hosts under them were shared, so speeds vary.

The first sections are the first attempt. [The last](#again-on-28d9033) is a later one.

## At Tidewell's rate

1,000 runs at 6,000 an hour, with the busiest primary at 19,968 records a second. None failed, and
every answer was right.

| Milliseconds | p50 | p99 | Goal for the p99 |
|---|---|---|---|
| Excess | 766 | **1,307** | 250, on one machine: missed |
| The fork | 21 | 40 | |
| The connection | 101 | 151 | |
| The migration | 102 | 665 | |
| The tests | 594 | 1,049 | |
| The same SQL on stock Postgres, over loopback | 54 | 330 | |
| The primary's commit, without runs and with | 4.7, 4.7 | 7.6, 8.4 | 1.5 times: met |

No machine was over a third busy. A commit takes 4.7 ms because it crosses from client to gateway to
host to acceptors, and the tests are hundreds of such trips, which the baseline does not pay.

## Doubling page servers and compute hosts

`silt bench peak` keeps 32 runs going on two of each, and 64 on four. Each figure is one run, of 600
to 1,800 pull requests, and every answer was right in all of them.

| Runs an hour | Two of each | Four of each | Ratio (goal: 1.7) | What limited four |
|---|---|---|---|---|
| Before hosts had a page cache | 27,168 | 45,897 | 1.69 | one page server, at 72% of its cores |
| With it | 40,256 | 37,376 | **0.93** | one page server, at 78% and 18% stolen; the others under 15% |
| With it, and `--shards 4` | 35,612 | 67,589 | **1.90** | all four compute hosts, at 78 to 82% |

The second row was a surprise. The most popular tenant has 37% of the runs and the busiest primary,
and all reads of a shard go to its owner. Owners are chosen when a tenant is made, by their count of
timelines, so nothing keeps busy tenants apart or moves them when one server is full. Which tenants
shared that server was not recorded. With the nth tenant in 4/n shards, rounded up, page servers were
at 27 to 65%, and the controller that all clients used was at 68%, which would be the next limit.

So the cluster scales if popular tenants are sharded, and by luck if they are not. That led to
[balancing by work](balancing-by-work.md).

At the peak, primaries lose too: the busiest one's eight connections made only 6,800 to 12,200
records a second where compute hosts were full, with a commit p99 of 45 to 75 ms.

## A limit that was passed

The overloaded page server, with a 4 GiB cache and so a limit of 5 GiB, reached 5.35 GiB. An idle
one with a full cache had held 5.03 GiB, a quarter more than the bytes that the cache counted, which
is what the allocator's size classes can cost. Items now weigh a quarter more. One page server that
then took all of 3,500 runs, with the same cache, reached 4.63 GiB.

## Again, on `28d9033`

New machines of the same sizes, with the units under systemd, and a gateway on each compute host in
place of the gateway's machine: 16 in all. Opening a connection took **1.1 ms** at the median, and 0.8
to 1.9 by machine. The reports are in [`many-machines.jsonl`](results/many-machines.jsonl).

1,000 runs at 6,000 an hour, with the busiest primary at 20,034 records a second. None failed, and
every answer was right.

| Milliseconds | p50 | p99 | Goal for the p99 |
|---|---|---|---|
| Excess | 464 | **1,031** | 250, on one machine: missed |
| The fork | 23 | 42 | |
| The connection | 92 | 157 | |
| The migration | 83 | 624 | |
| The tests | 336 | 732 | |
| The same SQL on stock Postgres, over loopback | 60 | 416 | |
| The primary's commit, without runs and with | 3.2, 3.5 | 5.6, 8.6 | 1.5 times: missed, at 1.52 |

No machine was half busy, so what limits a run is round trips: about 175 statements, at least 190 ms,
and then its commits and the pages that it misses. Seven of the ten worst runs were of one tenant. One
host had far more time stolen than the others, but which host ran them was not recorded.

The peak was taken on all four of each, on one half, on all again, and on the other half. Tenants had
default options, no run failed, and every answer was right.

| Runs an hour | Two of each | Four of each | Ratio (goal: 1.7) |
|---|---|---|---|
| The half with that host | 29,375 | 64,971 | 2.21 |
| The other half | 42,702 | 74,050 | 1.73 |
| The means | 36,038 | 69,511 | **1.93** |

The halves differ by 45%, so no single ratio says much: the slower four over the faster two is 1.52.
The primaries' fixed work also flatters a doubling a little.

**What limits it** is the compute hosts' processors, 73 to 93% busy with two and with four, tunnels
included. Page servers were at 17 to 64%. Next would come the first
controller's machine, at 76%, and an acceptor, at 70%, both with two cores.

### Restarts under systemd

On `f31976e`, 48 runs were kept going. During 1,800 runs each acceptor was restarted in turn. During
2,400 more, two page servers were restarted and two were killed and brought back by systemd, and then
each controller was restarted. No run or commit failed, and a primary's slowest commit took 126 ms.

Running the units showed one thing that `systemd-analyze verify` had not: a node that is not root
could not raise its priority. The unit now sets `LimitNICE`, whose effect was not seen, since these
machines refuse it.
