# Settings for a tenant, and a size for a branch

**Problem.** Every compute of a host had 100 connections and 128 MB of buffers, and a setting could be given only to a whole host. `ALTER SYSTEM` succeeded and was
forgotten at the next sleep. A primary needs more, but forks must stay small and keep their spare Postgres, which halves the time to their first answer (42 ms against 90).

## Keeping forks' spares

A spare is started with a `pg_control`, which has the last writer's `max_connections` and `wal_level`. So every fork of a large `main` would have missed.

| Option | Outcome |
|---|---|
| A stock of spares for each stored `pg_control` | A stock for each combination of size, `wal_level` and imported limits, all for forks that then run alike |
| Zeros in `pg_control`, so that Postgres always logs its parameters | A record and a flush in every start |
| The small size's parameters in `pg_control`, and nothing logged | Storage would go on showing the parent's limits, which a replica of the fork takes as its own |
| The host logs a change to the small size's parameters, and Postgres logs its own after that | A logical branch would log `wal_level = replica` at each start, which fails decoding from 16 on |
| **The host foresees the parameters, writes them to `pg_control`, and logs the change if storage has others** | Chosen. 56 bytes in the made-up WAL, only when they differ. If it foresees wrongly, Postgres logs the truth |

A tenant's settings would split the stock too. Most need no restart, so the host writes those to `postgresql.auto.conf` of the spare and sends SIGHUP before it binds it.
The postmaster handles that before it accepts a session. The same call gives a running compute a change. `postgres --describe-config` says which settings need a restart, so no list has to follow Postgres's versions.
Tenants with such settings share eight small stocks. Larger sizes take no spare and displace none: they start seldom.

## Refusing what would not start

A read-only start of the branch would be the fullest trial, but needs a lease and page servers, and tries one host. A start without a branch, as of a spare, runs on every host at once,
so it finds a library that one of them lacks. It does not find what fails only at a login, so `session_preload_libraries` is refused by name.

A first version reported `max_connections=2` as "exit status 1": the postmaster prints that refusal without a severity.

## Idle pools

The library already notes when each session last sent or received. Whether a session holds something is asked only once all have been quiet for the timeout, by SQL, so a statement pays nothing.
`LISTEN` is not visible from another session, so the library marks it. It clears the mark only at `DISCARD ALL`, since an `UNLISTEN` can be rolled back.
Marking temporary tables in the library too was rejected: a session keeps its temporary schema after `ON COMMIT DROP`, so such a pool would never have slept.

The first draft closed the compute if sessions were quiet for the timeout *after* the question. With a timeout of a second and a slow answer, a transaction that began meanwhile would have been ended.
They must now be quiet since before the question.
