# A role whose `VALID UNTIL` had passed logged in

**Cause.** Postgres reads `rolvaliduntil` only while it checks a password. The gateway checks the branch's password, and Postgres trusts its socket.

| Option | Verdict |
|---|---|
| Add the date to the host's question about superusers | That question is skipped for `app`. Asking it would start a second backend before each fork's first query |
| Have Postgres check a password too | Another exchange for each login, and roles need not have a password |
| `ClientAuthentication_hook`, set by the preloaded library | Chosen. Every session passes it, whether direct, relayed or read-only |

The hook reads the role's row from the system cache, where the backend looks for it next anyway. It raises Postgres's own message and SQLSTATE 28P01.
`admin` is exempt: the host's own sessions use it, and nobody could undo a date on it.

**Cost.** The library now knows the start of `Port`, the number of the cache `AUTHNAME` and a column of `pg_authid`. Each must be checked for a new major version.

**Tests.** `security::expired_roles`.
