# One URL for every driver

## The problem

A URL should outlive any one gateway, and work as it is. With several gateways and no load balancer, it
first listed two hosts in libpq's syntax, with `connect_timeout=5`. We tried that URL in common drivers, and
most could not connect at all. It also cost 5 s to leave a gateway whose machine had died, against a goal of 3 s.

## Options

| Form | psql, psycopg | SQLAlchemy | `pg` for Node.js | asyncpg | Python's `urlparse` |
|---|---|---|---|---|---|
| one gateway | no failover | no failover | no failover | no failover | reads it |
| `@a:1,b:1/app?connect_timeout=5` | fails over | **error** | **error** | **error**: sends the setting to Postgres | **error** |
| **`@a:1/app?application_name=#&host=a,b&port=1,1&connect_timeout=2`** | fails over | connects | uses the first | uses the first | reads it |

A URL library stops at `#`. libpq gives that character no meaning, takes it for the application's name, and
lets the later `host` replace the first. Every driver knows `application_name`; `tokio-postgres` refuses
the less visible settings that could carry the `#`.

A DNS name or a load balancer is better than any of these, and `--gateway-address` takes one. It cannot be the default.

## The timeout

libpq's `connect_timeout` is at least 2 s, and covers the whole login, with the wake. Two attempts of 2 s would
give up on a start that rightly waits 8 s in a crowded host's line. So the list names the gateways three times, and each
attempt joins the same wake.

We left `tcp_user_timeout` out. It is the only way for a client to notice that its gateway's machine has died, but
Linux applies it to a full window too, so it would end any `COPY` that backpressure holds up for that long.

## What it costs

- Sessions show `#` as their application's name, unless the client gives its own.
- pgx and asyncpg can read libpq's list in its usual place, and now do not see it.
- SQLAlchemy takes port 5432 for a list of hosts without a list of ports, and `tokio-postgres` rejects a list of ports beside
  the first one. So ports are listed unless all are 5432, and `tokio-postgres` needs that port.
