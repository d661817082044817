# A test's teardown met the host's session

**Showed.** `select pg_terminate_backend(pid) from pg_stat_activity` failed with "must be a superuser", for three seconds after any role but `app` had logged in. A model's trial of real applications found it.

**Cause.** The host asks about a role in a superuser's session, and keeps that for the next login. Its sessions for a flush and for an idle check could be met the same way.

**Fix.** The library keeps the host's brief sessions out of `pg_stat_activity`: at the login it points Postgres at a private copy of the backend's entry.
Repairs and `silt tenant sanitize` stay visible, since they hold locks for long.

**Cost.** Such a session shows only in `pg_locks`.

**Test.** `a_teardown_that_ends_all_other_sessions_meets_none_of_the_hosts`.
