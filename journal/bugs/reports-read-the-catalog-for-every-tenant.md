# The catalog's load grew with awake tenants and old timelines

**Found by** a model's test at full size on separate machines. With 980 awake tenants, etcd took 2,200 reads a second, and 5,900 while S3 hung. It saturated near 7,000.

**Cause.** There were three.

- A host reports once a second, and up to ten times a second while computes end. For each report a controller read the owners of every tenant that was awake there.
- Each of those reports also listed all of the host's leases.
- An acceptor reported each timeline that was due for an upload once a second, each large one four times, and every other every 15 s. Each report costs two reads.

**Fix.**

- A move of a shard rewrites one of 64 rows, `last-move/<group>`. A report lists those, and reads a tenant's owners only if its group has changed or a shard must move. Routes are as fresh as before.
- A host leaves 5 ms between reports for each compute that it runs, from 0.1 s up to 1 s.
- An acceptor reports its 32 largest timelines at each tick, the next 128 once a second, and 32 others a second in turn. That is at most 288 a second, however many it has.

| Controller's reads a second, embedded catalog, one turn each | `b6066dac` | Now |
|---|---|---|
| No tenant awake | 49 | 53 |
| 60 idle tenants awake | 108 | 65 |
| No tenant awake, 3 runs a second | 267 | 272 |
| 60 idle tenants awake, 3 runs a second | 438 | 268 |

What is left for an idle tenant is its acceptors' reports, which stop growing at 480 timelines on an acceptor. The acceptors' limit was counted in its test, and not on a cluster.

| Considered | Why not |
|---|---|
| Answer from the owners that the controller last read | It would not learn of another controller's moves, and would overwrite a compute's fresh routes |
| One row for all moves | Each move would have every awake tenant read again |
| Report an old timeline less often while nothing comes of it | A controller drops a request that finds no place, so a backlog would be uploaded 128 at a time, with long pauses |

**Cost.** A report makes one more read, and a move one more write. Until `silt upgrade finish`, owners are read as before. On a full host a lease ends up to a second after its compute.
With over 480 timelines, an acceptor takes longer than 15 s to notice a deletion that it missed.

**Left.** One request a second for each host still returns all its leases.

**Tests.** `a_report_reads_no_owners_but_those_that_may_have_changed`, and `background::schedule::tests` in the acceptor.
