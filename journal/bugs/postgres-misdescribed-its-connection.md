# Postgres said false things of its connection and of itself

**Found by** a model's outside test as a new user, which asked `pg_stat_ssl`. The rest came from reading what in Postgres uses its `Port` and its `pg_control`.

| Asked | Said | Says |
|---|---|---|
| `pg_stat_ssl`, `sslinfo`, `SHOW ssl` | no TLS | the version, cipher and bits that the client and its gateway negotiated |
| `inet_server_addr()`, `inet_server_port()` | NULL in a relayed session, as for a Unix socket | the gateway's address, as in a session that is handed over |
| `system_user` | NULL, as without a password | `scram-sha-256:` and the role |
| `pg_control_system()`, and an export's `pg_control` | one identifier for all tenants | one for each tenant |

**Cause.** The gateway ends TLS and checks the password, so Postgres sees plain text and `trust`. And spares are started before their tenant is known, from one `pg_control`.

**Fix.** The gateway sends what it knows with the session, and the library tells each of those places (`preload`, `postgres/connection.rs`). The identifier comes from the tenant's id.

**Not chosen.** Setting Postgres's own `ssl_in_use` would mend the first row at once, but Postgres would then read and write through OpenSSL, which the library would have to imitate on every query.
Giving a relayed socket a TCP address would make Postgres set TCP options on it, and log their failure.

**Cost.** About 60 bytes in a session's request. With TLS, one look into the catalog's cache whenever Postgres sets up a function that is not built in. A tenant's identifier changes once, at the upgrade.

**Left.** `port`, `listen_addresses`, the other `ssl_*` and the `tcp_*` settings, `pg_hba_file_rules` and the lines of `log_connections` describe Postgres's own process, as behind any proxy.
Another session can see `ssl` as false while a backend is still logging in. A gateway of 0.3 sends none of this.

**Tests.** Those in `tls/identity.rs`.
