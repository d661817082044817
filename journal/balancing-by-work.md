# Balancing by work

All figures are from [17 machines](many-machines.md), 1.3 ms apart, with tenants made with default
options. Each is one run. [Later runs](many-machines.md#again-on-28d9033) show how much they vary.

## A popular tenant filled one page server

Doubling page servers and compute hosts had given 0.93 times the peak. On new machines it gave 1.08:
35,928 and 38,938 runs an hour. With four page servers one was 100% busy, and the others 13 to 33%.
Shards were placed by their servers' counts of timelines, and one tenant has 37% of the runs.

**Considered: moving shards by work.** It cannot help here, since that tenant alone needs more than
one server. **Considered: several shards for every tenant.** `--shards 4` had given 1.90, but it
multiplies the rows, manifests and uploads of 40,000 tenants for the sake of a few.

**Chosen: stand-ins.** Any page server can already read for any shard; that is how failover works. So
when the owner is half busy and another server 15 points less, some new forks of its popular tenants
begin as if they had failed over. That took one new call in the client. Three things keep it cheap:

- A stand-in must ingest the parent's log a second time, and starts with cold caches. So only tenants
  with a quarter of the owner's reads get one, and it is the first fit server of the tenant's fixed
  route, not the idlest of all.
- The choice is made once for each compute. A choice that followed the load would move a branch to
  and fro, and each server would ingest its log. After a minute the fork returns to the owner.
- What is measured is the machine, not the process. That counts the network's work and stolen time,
  and it leaves a cluster on one machine alone.

| Runs an hour | Two of each | Four of each | Ratio | Four page servers, busy | Four hosts |
|---|---|---|---|---|---|
| By counts of timelines | 35,928 | 38,938 | 1.08 | 13 to 100% | 60 to 76% |
| With stand-ins | 36,337 | 68,653 | **1.89** | 24 to 66% | 83 to 90% |

A server that is full of many small tenants has no popular one, so there shards do move, from 70%.
Only unit tests have seen that: the benchmark's tenants are younger than the five minutes that a
shard stays.

The first controller's machine was then 78% busy and the others 20%, mostly with etcd, whose first
member answered every controller. Gateways and hosts now spread over the controllers, and each of
those prefers the member on its own machine. The first still has the benchmark's calls, the acceptors'
and the background work, and was 71% busy.

## One trip for each statement

The excess on many machines was several times that on one. The guess was handshakes and etcd. They
cost something: the fork took 29 ms against 3, and the connection 126 against about 50. But the
tests took 847 ms, for SQL that takes 86 on stock Postgres. A run is about 175 statements, and each
went from the client to the gateway and on to the host. That is 455 ms of round trips, none of which
the baseline pays.

Postgres's protocol cannot redirect a client, so the compute comes to the client's gateway instead:
with a gateway on each host's machine, a branch wakes there unless it is much the busiest.

| 150 runs with one seed, milliseconds | A gateway machine | A gateway on each host |
|---|---|---|
| Excess, p50 / p99 | 1,139 / 2,310 | 736 / 1,372 |
| The tests, p50 | 847 | 552 |
| The migration, p50 | 188 | 143 |
| The busiest primary's commit, p50 | 6.8 | 5.8 |

One host had its processors stolen at times, so the p99 says less than the median. Of what is left,
about 230 ms is the one trip that any remote Postgres would cost. The arrangement is optional, since
it puts the gateway's secret on machines that run users' code.

A compute also dials its page server while it is being elected, which should save three round trips;
that was not measured apart. **Not built:** a controller could keep rows in memory and let the commit
check them, which would save about six reads of etcd in a fork and a wake, a few percent of the excess.

## A tenant's usual host

A host keeps its computes' pages, and learns what each tenant reads first. With ten hosts and a tenant
that forks a few times a day, the lightest host has seldom seen it. So forks go to one host while that
has at most an eighth more computes than the lightest. The benchmark cannot show the gain: it has
eight tenants, and every host soon holds them all.
