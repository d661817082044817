# Sanitizing passed over sessions and new forks

**Seen.** A session that had set the role `pg_write_all_data` was a superuser after `silt tenant sanitize`, which marks that role as
one. A fork that was made while the command ran kept its ways, and the tenant was recorded as sanitized. A run that was
killed left closed databases open for good.

**Cause.** A session keeps the role that it has set. The branches were listed once. Only the command knew what it had opened.

**Fix.** The command ends the ordinary sessions, and repeats until a round changes nothing. It lists the branches again, until
every new one is a fork of one that was finished. A database has a label while it is open, so the next run closes it.

**Tests.** `a_session_keeps_no_role_through_sanitizing`, `a_fork_that_is_made_during_sanitizing_is_sanitized`,
`sanitizing_closes_the_databases_that_an_interrupted_run_opened`.

**Cost.** Sanitizing ends every ordinary session, usually twice, and takes twice as long.
