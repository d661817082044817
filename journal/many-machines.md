# The main job on 17 machines

[The deployment guide](../docs/deployment.md) was followed on virtual AMD EPYC machines with 4 GB a
core: three controllers with etcd (2 cores each), three acceptors (2), four page servers (2), four
compute hosts (4), a gateway (4), the test S3 server (2), and the benchmark (8). All but S3 used TLS.
Opening a TCP connection between two took **1.0 ms** at the median. Traffic went through tunnels that
used the machines' own cores, and the hosts under them were shared, so speeds vary.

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

So the cluster scales if popular tenants are sharded, and by luck if they are not. Balancing page
servers by the work that they do is not built.

At the peak, primaries lose too: the busiest one's eight connections made only 6,800 to 12,200
records a second where compute hosts were full, with a commit p99 of 45 to 75 ms.

## A limit that was passed

The overloaded page server, with a 4 GiB cache and so a limit of 5 GiB, reached 5.35 GiB. An idle
one with a full cache had held 5.03 GiB, a quarter more than the bytes that the cache counted, which
is what the allocator's size classes can cost. Items now weigh a quarter more. One page server that
then took all of 3,500 runs, with the same cache, reached 4.63 GiB.
