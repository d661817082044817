"""On Postgres 18, a source whose `app` owns many relations cannot be imported or copied: "out of shared memory".

Steps: `app` owns 26,000 relations, as with a schema for each customer. Views stand in for tables and sequences,
being quicker to make. Import the stopped server's directory. With the argument `copy`, copy it over SQL instead.
Expected: a tenant. Got: the command fails at its very end, and no option helps.
Control: the same on Postgres 17.
Cause: the former superuser `postgres` gets `GRANT ALL` on each relation of `app`'s, and
crates/postgres/src/image/sql/roles/grants.sql makes all those grants in one transaction. From 18 on, each keeps a
lock. `silt tenant sanitize` runs the same script.
Fix to try: commit every few hundred grants, as owners.sql does. A copy must then send the block as a statement of
its own.
"""

from lib.imports import *

COUNT = 26_000
source, c = Stock(17 if CONTROL else 18), Small()
sql(source.owner, "create role app login; grant create on schema public to app")
sql(
    source.url("shop", "app"),
    f"""do $$ begin for i in 1..{COUNT} loop
        execute format('create view v%s as select', i); if i % 1000 = 0 then commit; end if; end loop; end $$""",
)
if "copy" in sys.argv:
    code, printed = c.run("tenant", "import", "shop", "--from", source.reader, "--logical", timeout=900)
else:
    source.stop()
    code, printed = c.run("tenant", "import", "shop", "--from", source.data, timeout=900)
say(printed[-400:])
not code or "shared memory" in printed or unreached("another failure")
verdict(code or one(c.url("shop/main"), "select count(*) from pg_views where viewowner = 'app'") != COUNT, "it fails")
