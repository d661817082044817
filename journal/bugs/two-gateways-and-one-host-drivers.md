# Some drivers cannot read a URL with two gateways

**Mended** by giving each driver [a URL of its own](../../docs/drivers.md), since no one URL suits all.

**Seen.** With several gateways and no `--gateway-address`, node-postgres fails with "Invalid URL". SQLAlchemy and asyncpg failed too.

**Cause.** The URL lists two hosts, as libpq takes them, so that it outlives either. Each driver had a reason of its own.

| Driver | Reason | Now |
|---|---|---|
| asyncpg 0.32 | It reads the list, but sends `connect_timeout` to the server as a setting | Gateways drop that |
| SQLAlchemy 2.1, with psycopg 2 or 3 | It takes all after the first colon for the port | `?host=A,B&port=1,2` |
| SQLAlchemy with asyncpg | It also passes on the URL's settings as arguments, which asyncpg refuses, like `sslmode` | asyncpg's own URL, in `dsn` |
| node-postgres 8.23 | It has one host and one port | The first gateway |

**Why no URL suits node-postgres.** It passes one host and one port to one `connect`. So a URL that it can use outlives a gateway only if that host is
a balancer or a name with several addresses. Only an operator can make those, and `--gateway-address` takes either.

**Failed attempts** to have it use the first gateway while libpq has both:

- `?host=&hostaddr=A,B` rules out `sslmode=verify-full` and drivers that add `host` to their list. With `@A` and no `host=`, libpq refuses it.
- A second `@` hides the list from node-postgres, but has libpq try an abstract Unix socket with the password.
- `@A/app?application_name=#&host=A,B&port=1,2` is read by URL libraries only up to the `#`. All connect, but a setting that a user appends is lost
  on some: with `&sslmode=verify-full`, node-postgres and asyncpg logged in without TLS. A clear error is better than that.
- A `?` before the `@`, with the login among the settings, leaves node-postgres without the database's name.

`?host=A,B&port=1,2` suits SQLAlchemy on any port. But node-postgres looks up the name `A,B`, and by its source so does rust-postgres, which reads today's URL.

**Undone.** Gateways on the default port were listed as `A,B:5432`, which SQLAlchemy with psycopg can use. But Postgres.js (3.4 and 4.4) and asyncpg
take `PGPORT` for a host without a port. With that set to another port they connected as before, through the second gateway alone, and failed once it died.
Postgres.js had outlived either. A clear error is better than a failover that is lost unseen.

**Tests.** `a_driver_may_send_the_urls_connect_timeout_to_the_server` and `every_gateway_is_listed_with_its_port`. `tls::drivers` runs the drivers themselves,
with each gateway dead in turn.

**Cost.** asyncpg has no timeout for each host, so it gets past a dead gateway but not a frozen one.

## Frozen and vanished gateways

**Open.** The kernel of a frozen gateway completes TCP's handshake, and a vanished machine sends no reset. Only the client can give up on either, so only its URL could help.
asyncpg reads no timeout from a URL, and rust-postgres none that covers a login. [A script](../../scripts/open-bugs/asyncpg_waits_for_a_frozen_gateway.py) shows asyncpg waiting where libpq goes on.

For an open session, `keepalives_idle` and `tcp_user_timeout` in the URL would let libpq and rust-postgres notice a vanished machine. That was not built: a stock server that vanishes hangs them in
the same way, the other drivers read neither setting, and how long a silence to bear is the application's choice.
