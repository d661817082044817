# Calls that only waited filled a connection

**Found by** a model's outside tests of load and of access.

**The faults.** Every node showed as up in each.

- A tenant of 64 shards wrote to 500 branches in five minutes, and stopped them. Another tenant's run then failed after 36 s.
- 1,100 logins of one tenant waited for a full host. Other tenants' logins failed after 2 s, even to branches that were awake.
- A tenant's waiting logins used up its share of a controller's, and `--admin` got 53300.

**The cause.** A node made all its calls to a peer on one connection, and a server stops reading a connection on which 1,024 calls run. Each shard of
each sleeping branch kept a long poll on three acceptors for five minutes, and each waiting login is a call of `wake`. Tenants' shares never came into
play, since the connection filled first. And a controller had one pool of wakes for all roles.

**The fix.**

- A node counts the unanswered calls of each connection, also those that it has given up, and opens another when all are full. It closes those that it
  no longer needs. That covers every protocol, and leaves the limits to the services, which know the tenant. Only the caller changes, so it works with servers of 0.2.
- A follower that has had neither log nor a waiting call for five seconds asks nothing until the next call. More connections alone would have let 32,000
  followers make about 190,000 calls a second.
- Operators' wakes have a pool of their own.

A compute keeps to its connections, which serve nobody else, and of which a page server allows only a few. A peer that owes 16,384 answers that nobody
awaits gets no more connections, or a hung disk would fill its memory.

The run above now took 1.6 s, and the logins under 0.1 s.

**Not chosen,** and not built. A higher limit moves the edge. A second connection for urgent calls needs every call sorted, and awaited reads can wait too.
One poll for many timelines, or cancelling a call, needs a message that 0.2 lacks.

**The other pools.** Waits for ingest, room for log, keys in flight, large records, layers' background work, mailboxes and sessions have a share for each
tenant. Prefetches are skipped when there is no room, and a lane has no limit on tasks. A controller's lanes of background tasks, and its places for
exports and for pieces of imports, go to whoever comes first; this fix does not touch them.

**The cost.** One more socket for each 1,024 calls that wait. The first commit after five quiet seconds is ingested when its writer or a reader asks,
and not within 10 ms. A read or a fork just then waits for one call to an acceptor.

**Tests.** `transport::tests::waiting`, `a_sleeping_branch_s_acceptors_are_not_polled_until_a_call_waits`, `a_tenant_s_logins_leave_room_for_the_operator_s`.

**Held for 20 minutes** on one machine with 32 cores and a load of 60 to 290 from other work. A tenant of 64 shards made, wrote and stopped 2,000 branches, one every 0.6 s,
and none failed. A small tenant beside it had 160 runs, all right: the median took 0.8 s, and the slowest 20 s.
