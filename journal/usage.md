# Counting each tenant's usage

An operator could not see what a tenant used: no metric names one, because 40,000 labels would swamp Prometheus. Usage by the hour had to cost a
pull-request run no catalog request and no wait, cost an idle tenant nothing, and never count twice. The options were reasoned about; only the chosen ones were built.

## Who counts

1. **The controller, from leases.** A lease has a start and an end, but any controller may end it, a host's reports move between controllers, and
   a lease outlives a crashed compute by up to ten minutes. Exact counts would need a write in each of those transactions. A controller also never learns a killed fork's WAL.
2. **The audit log, for forks.** It is exact, but an hour's count would read every event of that hour, from rows and objects.
3. **Whoever sees it first, in memory.** Chosen. A host knows its computes' time and saved LSN, and a controller knows which fork it has committed.
   A run pays one lock and one addition on each. The price is that a crash loses up to five minutes.

## Where it goes

1. **Rows.** 4,000 active tenants for 62 days are six million rows. Even rows for only the open hour would add commits, raises and snapshots.
2. **One object for each tenant, updated in place.** Two controllers would lose each other's updates, since Silt asks no store for more than "create if absent".
3. **Each node writes each tenant's objects.** A host with 500 tenants could not finish within its stop.
4. **A batch for each node, merged into a ledger for each tenant.** Chosen. A save is one put, however many tenants it names.

Sending increments would need to know whether a call with no answer had counted. So a node sends the present value of counters that only rise, each with a random
id, and the ledger keeps each counter's highest. Batches can then be repeated, merged twice, or merged by two leaders at once. No object is overwritten: a
writer puts what it has merged, and deletes what it has read. A counter's id is not its node's, so a clock that returns to a past hour begins another counter.

Retention counts days and not their age, so a clock that jumps ahead drops one day and not all of them.

## What it costs

Every 15 minutes, for each tenant that was in use, the leader lists its objects, reads three rows, and lists, reads, puts and deletes one object of its ledger. By
arithmetic, 4,000 active tenants make about 25 requests to object storage and 13 to the catalog each second. This was not measured at that size.

A shorter interval for tests would have disturbed those that count requests. They use `POST /v1/usage/collect` instead, which a new user needs too.

## Left out

- One request for all tenants. A bill takes one request for each.
- Weights for computes' sizes.
