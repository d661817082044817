# Sound logins failed

**Found by** a model's outside test of clients.

| Showed | Cause | Fix |
|---|---|---|
| On 18, "malformed message" with a search path over 10 kB, through a gateway on another machine | Postgres's greeting had the limit of a startup packet | It may take 1 MB in all |
| A role other than `app` got 96 connections | The session in which the host asks about that role took the 97th place | For such a login, that session counts among the three reserved ones |
| With no controller, a role was refused after another had woken the branch | Gateways remembered a compute for each role | Logins that differ only in their role share that memory |
| PgBouncer dropped a login whose wake took over 2.5 s | As signs of life, the gateway sends a message byte by byte. PgBouncer refuses a whole header without its body | With TLS, it sends [one record byte by byte](gateway-guessed-at-poolers.md) |

**Not built.** One compute remembered for each branch would lead a replaced password to a later compute, so the password is part of the key.
One more `max_connections` would change what the WAL records.

**Cost.** If the host's session ends between its question and the login, a tenant gets a 98th connection, and two stay reserved.

**Open.** In plain text, PgBouncer's login is that of psycopg 3.1, which needs all those bytes. And `admin` has a password of its own, so it shares no memory of a compute.

**Tests.** `a_greeting_may_report_a_long_setting_but_is_bounded`, `every_role_gets_all_connections_but_the_reserved_ones`,
`so_is_one_that_another_role_has_woken_but_not_with_a_replaced_password` and `so_does_pgbouncer`.
