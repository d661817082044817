# Open: node-postgres cannot read a URL with two gateways

**Seen.** With several gateways and no `--gateway-address`, node-postgres fails with "Invalid URL". SQLAlchemy and asyncpg fail too.

**Cause.** The URL lists two hosts, as libpq takes them, so that it outlives either. Other parsers allow one.

**Not fixed.** One host would break that promise. We read the parsers again for a form that suits both. `?host=&hostaddr=A,B` suits
libpq and node-postgres, but rules out `sslmode=verify-full` and drivers that add `host` to their list. A second `@` hides the
list from node-postgres, but has libpq try an abstract Unix socket with the password.

We also tried `@A/app?application_name=#&host=A,B&port=1,2`, which URL libraries read only up to the `#`. node-postgres, asyncpg,
SQLAlchemy, psycopg and psql all connect with it. But a setting that a user appends is then lost on some: with
`&sslmode=verify-full`, node-postgres and asyncpg logged in without TLS. A clear error is better than that.

**Test.** `the_url_of_a_cluster_with_two_gateways_suits_a_driver_for_one_host`, which is expected to fail.
