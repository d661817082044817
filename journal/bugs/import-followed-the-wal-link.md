# A source could still reach the operator's files

**Seen.** With `pg_wal` a link to the operator's directory, `operator.token` was copied to where the source's code can read it.
And that code could connect to the Unix sockets of its user, such as a service manager's.

**Cause.** The check of owners is void when the operator has unpacked the source. Landlock does not govern such sockets.

**Fix.** Only segments and history files are copied from `pg_wal`. A seccomp filter denies that Postgres sockets.

**Tests.** `a_link_for_the_wal_brings_none_of_the_callers_files`, `a_sources_postgres_cannot_reach_the_sockets_of_its_user`.

**Cost.** An import needs seccomp, as computes do.
