"""On Postgres 15, a database whose owner is a NOINHERIT role cannot be copied: no table can be made in `public`.

Steps: the database belongs to a role with `NOINHERIT`, and has a table in `public`. Copy it over SQL.
Expected: a tenant with the table. Got: "permission denied for schema public" for each table, and nothing is copied.
`--partial` would leave all of them out.
Control: the owner inherits.
Cause: crates/logical/src/sql/roles.sql makes each role with its final `NOINHERIT`, and then gives it the database.
Before 16 that role passes on no membership, so `app` loses the rights of `pg_database_owner`, which owns `public`.
Fix to try: make all roles with `INHERIT`, and set their own value in the superuser's step, as `silt.app_inherits`
does for `app`.
"""

from lib.imports import *

source, c = Stock(15), Small()
sql(
    source.owner,
    f"create role keeper {'inherit' if CONTROL else 'noinherit'}; alter database shop owner to keeper",
    "create table orders as select 1 as id; alter table orders owner to keeper",
)
code, printed = c.run("tenant", "import", "shop", "--from", source.reader, "--logical")
say(printed[-250:])
not code or "permission denied" in printed or unreached("another failure")
verdict(code or one(c.url("shop/main"), "table orders") != 1, "a sound database cannot be copied")
