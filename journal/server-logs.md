# Where a branch's Postgres log lives, and who reads it

Real test suites showed that a red run left nothing to look at. Its fork was deleted, and Postgres's output went only to
the host's debug log, with all tenants mixed. The options below were reasoned about; only the chosen ones were built.

## Where

1. **On the host's disk**, like [statistics](statistics.md). It would be lost with the host, which is when it is most wanted.
2. **In the WAL.** Forks would inherit their parent's statements, and a flood would compete with commits.
3. **In the catalog.** 40,000 branches of 256 KiB are 10 GB, more than etcd holds.
4. **In object storage, through a controller.** Chosen. One object for each compute needs no conditional write, even while a
   deposed writer and its successor both save. No row changes.

A save is a put and a listing, at most every 30 seconds for a compute that has new lines. A compute that logs only its start
and stop saves nothing. Nor does a short run's fork, whose timeline has ended by then. Each reclaim lists one more prefix.
No fork, start or drop waits for any of it. A read asks every host, since no row says where a sleeping branch last ran.

A save can race with a reclaim, so it checks the timeline again after its put. A controller that dies just between the two
can leave an object until the tenant is purged.

## Who

The first idea was `%u` in the line prefix, and a filter. But a write of over 4 KiB to a full pipe is not atomic, so an
operator's statement can land in the middle of a tenant's line. Parallel workers and the postmaster also quote statements,
under no user's name. So the host says which sessions are a tenant's, and only their backends get the pipe that the tenant reads.
The price: a tenant does not see the lines of autovacuum or of parallel workers. A worker's error is repeated by its leader.
