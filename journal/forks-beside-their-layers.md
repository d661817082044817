# Forks beside their layers

**The problem.** With a host's cache at a tenth of the largest tenant, the slowest runs made 110 to 300 misses in series, of 2.4 ms each.
Four rounds of prefetching rules had each removed one kind of miss. A prototype on `0a3459b5` fixed each tenant's shard and forks to one machine instead.

| 200 runs, once each, with other prototypes | Separate page servers | On the hosts' machines |
|---|---|---|
| A miss, ms | 2.4 | 0.9 |
| Excess with a cache of 4 GiB, p50 / p99 | 103 / 262 | 95 / 193 |
| With 75 MB | 163 / 656 | 125 / 382 |

It puts object storage's credentials on machines that run tenants' code, so it is a layout to choose, and not the default.

## Which nodes share a machine

| Option | |
|---|---|
| The kernel's boot id | The same for all of `far.sh`'s hosts, which are a round trip apart |
| Round trips of pings | Noisy on a busy machine, and controllers would disagree |
| Both roles in one pod | Neither could be restarted alone |
| **The advertised host, or `--machine`** | Gateways were matched that way already. The chart passes the name of Kubernetes's node |

## Where a fork goes

A fork is placed before its commit, and must not read the catalog for that. So a controller remembers the owners that it last read for 65,536 tenants.
Each start and each host's report reads them anyway. A controller's first fork of a sleeping tenant, after a restart, falls back on the hash.

Hosts rank by where their machine's server comes in the shard's route, and the bound on load is unchanged. So a popular tenant spills over to its standby's machine,
and then to the third in the route. Where no host or every host shares a machine with a page server, all ranks are equal, and nothing changes.

## Stand-ins

We expected to reuse the owner's list of popular tenants. But a tenant leaves that list once stand-ins take its reads, and it says nothing of sharded tenants.
So the controller counts by itself: the second fork of a branch on a machine within ten minutes has the copy made.

Three things about the existing stand-ins would have hurt, once they became common:

- They were warmed as owners are, so a copy could displace a shard that the server owned. They now download as standbys do.
- A writer wakes only the owner after five quiet seconds, so a stand-in can sleep through a bulk load. It now confirms an LSN, and serves forks up to 64 MiB beyond that.
- They also took forks that were woken again, whose own layers only the owner has. Now they take only a timeline's first writer.

A fork used to return to the owner after a minute. It now stays until it also reads its own WAL, which the owner has to ingest anyway.

## What it gains

`far.sh bench pr-run --fleet --tenants 16 --size 200MB --runs 50 --records 2000 --seed 77`, with a host's cache of 20 MB, once each.
These were debug builds on a crowded machine, so only counts are given. Every answer was right.

| For each run | Misses | That cross the network |
|---|---|---|
| Separate page servers | 102 | 102 |
| `LAYOUT=together` | 69 | 0.02 |
| The same with `--shards 3` | 63 | at most 13 |

The last row includes the forks that came before their stand-ins were ready, and counts all misses of a fork that has any distant shard.
We did not look into why the first row misses more. Other tenants shared a cache in it.
