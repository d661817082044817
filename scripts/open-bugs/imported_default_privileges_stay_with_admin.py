"""After an import of files, the default privileges and the policies of `postgres` belong to `admin`. Nothing is
printed.

Steps: `postgres` runs the migrations, and has once said ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO web. A
table with FORCE ROW LEVEL SECURITY has a policy TO postgres, and a view. Import the files. As `postgres`, make a
table. As `web`, read it and the view.
Expected: `web` reads both, as in the source and in a copy over SQL.
Got: "permission denied" for the new table, and no rows from the view. A dump says FOR ROLE admin and TO admin.
`app` cannot change those default privileges, and so cannot drop `web` either.
Cause: crates/postgres/src/image/sql/adopt_cluster.sql:15-18 renames OID 10, and all that refers to it goes along.
adopt_database.sql:13-31 hands only ownership to the heir: not pg_default_acl, pg_policy, grants or user mappings.
Control: an ordinary role `migrator` does all that `postgres` did.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
role = "migrator" if CONTROL else "postgres"
sql(source.url(), "CREATE ROLE web LOGIN", "CREATE ROLE migrator LOGIN", f"CREATE DATABASE shop OWNER {role}")
sql(
    source.url("shop", role),
    f"""
    ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO web;
    CREATE TABLE orders AS SELECT 1 AS id;
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY everything ON orders TO {role} USING (true);
    CREATE VIEW report AS SELECT count(*) FROM orders""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", source.url("shop"))
say(printed)
if code or "Uploading" not in printed:
    unreached("the files were not imported")


def look(migrator, web):
    sql(migrator, "CREATE TABLE coupons AS SELECT 'spring' AS code")
    return [attempt(sql, web, query)[1] for query in ("TABLE coupons", "TABLE report")]


copy = c.url("shop/main")
there, here = look(source.url("shop", role), source.url("shop", "web")), look(as_role(copy, role), as_role(copy, "web"))
say("source:", there)
say("tenant:", here)
if there != [[("spring",)], [(1,)]]:
    unreached("the source answers otherwise than it should")
verdict(here != there, "the default privileges or the policy no longer apply to " + role)
