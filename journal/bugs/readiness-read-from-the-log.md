# Settings for the log stopped every start

**Seen.** With `--postgres-setting log_error_verbosity=verbose` or `log_min_messages=fatal`, no compute of that host started.

**Cause.** The host waited for the exact text of one line of Postgres's log.

**Fix.** The library reads the status in `postmaster.pid` when the postmaster syncs that file, and prints a line of its
own. Pinning the two settings would have left `lc_messages`, and taken them from operators.

**Tests.** `computes_start_whatever_postgres_is_told_to_log`.

**Cost.** None.
