# Settings and extensions, with pre-started servers and no superuser

A new user could not create PostGIS, raise `max_connections`, or run Rails's fixtures. Each has an obvious answer
that costs something that Silt depends on.

## Settings

A compute is a postmaster that was started before its branch was known. Writing a branch's settings to
`postgresql.conf` would make every branch with any setting start cold. So they are split. A spare reloads most of them
when it gets its branch. The few that need a restart become part of the blueprint, by which spares were matched already.

A stock follows what is asked for: a miss evicts a spare. One tenant with its own `max_connections` would have
evicted everyone else's. Such blueprints therefore have a second stock, which is empty until someone needs it.

To refuse bad values, a table of types and ranges would have to follow four versions of Postgres and every extension, and
`postgres -C` loads no library. A real start, read-only and out of clients' reach, finds all of it. It cannot say which
settings are safe, though: `restore_command` is a shell. Server settings are therefore on a list. Any other is never
written to a file until Postgres has said that every role may `SET` it.

## Extensions

| Way | Against it |
|---|---|
| pgextwlist, or supautils | a library to build for each version, and to preload in every spare |
| the gateway rewrites `CREATE EXTENSION` | it sees no query: it hands the socket over |
| a function that runs as a superuser | migrations say `CREATE EXTENSION` |
| **`trusted = true`, added as Postgres reads the control file** | the scripts were not written to be trusted |

Only the last was built. A script runs as a superuser, with the tenant's schema in its search path. An overload there of a
function that it calls would make the tenant a superuser, and so give it the host's page cache. The library therefore puts
a guard before each script. Reading `pg_proc` once is not enough: a second session can create the function before, and
commit it after. Locking `pg_proc` is not enough either, since a writer gives up that lock before it commits. The guard locks,
waits for the earlier writers, and then looks. It goes by the names that the script calls, so it is a defence in depth, not a proof.

The first version made pg_cron's owner a superuser and stopped there. But its scheduler runs `UPDATE ... WHERE runid = $1`
under the database's search path, which the tenant sets: an operator `=` in `public` ran as `admin`. Pinning that path at the end of
the script comes too late for a scheduler that runs already. So the host pins it at the first start with pg_cron, and starts again.
 A guard on the script says nothing of what an extension does later, so each on the list needs its own look.
`postgis_topology` left the list for that reason: its script pastes the database's `search_path` into a statement.

A review found three ways past the guard, each reproduced. Autovacuum runs a tenant's index expressions with a superuser as
`session_user`, so the guard stood aside. It also did not wait for autovacuum's transactions. And it read the search path's schemas
before its lock, so a schema that was renamed away and back went unchecked. pg_cron had a fourth: only row-level security guards
the user name of a job, so any role with `BYPASSRLS` led to a superuser. Superusers' jobs are now off.

## A superuser on forks

The page cache's files hold an ancestor's later pages. Such a fork gets no descriptor of them, and asks the host for each
page. The mark is never removed and is inherited, since a superuser can leave a `SECURITY DEFINER` function behind.

## dblink

With `trust` on the loopback, dblink itself refuses ordinary roles, since it demands that a password was used. Postgres does not
know the branch's password. So the host asks for one, and checks it. Sending every host name to the compute itself would have
let a foreign server that means production answer from the fork. Any other host or port needs this branch in the user name.

## What they cost

Medians of 12 forks each, in turn, in a debug build on a machine with a load of 140. Only the ratios mean anything.

| The parent has | Fork to first answer | Then a scan of a million rows |
|---|---|---|
| no settings | 104 ms | 302 ms |
| `work_mem` | 131 ms | 343 ms |
| `max_connections` | 120 ms | 311 ms |
| a superuser on forks | 302 ms | 616 ms |
