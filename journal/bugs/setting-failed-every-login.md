# A tenant's setting was accepted, and failed every login

**Showed** with `transaction_timeout=1`, which is one millisecond. The trial start passed, since it makes no login.

**Cause.** A login is a transaction. The timeout struck the host's own sessions too, whose `options` Postgres reads only at the end of it. A longer timeout would fail a login that waits for storage.

**The search.** On stock Postgres 18, we logged in under 313 values: the least, the greatest and each named one of most settings that a tenant may reload. Only this one and a `client_encoding` without a conversion failed.
`idle_session_timeout=1` ends a session before a distant client's first request.

**Fix.** A backend begins its login without the server's `transaction_timeout`. Silt refuses a tenant's value under 100 ms for either timeout, since no session could use its login,
and any `client_encoding` but UTF-8 and `SQL_ASCII`. What `ALTER ROLE` or `ALTER DATABASE` sets acts as in stock Postgres.

**Tests.** `no_login_is_subject_to_the_servers_transaction_timeout`, `a_tenants_settings_last_and_none_can_keep_it_from_starting`.
