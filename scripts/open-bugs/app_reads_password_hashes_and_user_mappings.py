"""Without `--fork-superuser`, a fork's URL reads the password hashes and user mappings of its parent.

Steps: on `main`, an operator gives a role a password, and makes a user mapping with one. CI forks `main`, runs
GRANT pg_read_all_data TO app, and selects from `pg_authid` and `pg_user_mapping`.
Expected: "permission denied".
Got: the hash, and the mapping's password in clear, on Postgres 15 to 18.
Control: no GRANT.
Cause: crates/postgres/src/image/sql/roles.sql:21 and :43 leave `pg_read_all_data` for `app` to grant, and it covers
the catalogs. Only an import removes such secrets (sanitize.sql:116).
"""

from lib.access import *

c, leaks = Cluster(), []
for version in ("15", "16", "17", "18"):
    tenant = "shop" + version
    c.tenant(tenant, postgres=version)
    sql(
        c.cli("url", tenant + "/main", "--admin"),
        "create role reports login password 'used elsewhere too'",
        "create foreign data wrapper wrapper",
        "create server billing foreign data wrapper wrapper",
        "create user mapping for reports server billing options (password 'of-billing')",
    )
    ci = token(c, tenant, "--forks-only")
    url = must(c, ci, "POST", f"/tenants/{tenant}/branches", {"name": "pr"})["url"]
    if not CONTROL:
        attempt(sql, url, "grant pg_read_all_data to app")
    for query in (
        "select left(rolpassword, 30) from pg_authid where rolpassword is not null",
        "select umoptions from pg_user_mapping",
    ):
        ok, got, _ = attempt(sql, url, query)
        assert ok or "permission denied" in got, got
        say(version, got)
        leaks += got if ok else []
verdict(leaks, "app reads what the documents keep for superusers")
