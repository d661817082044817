"""A copy over SQL drops the database's owner, so that role can make no table in `public`. Nothing is named.

Steps: `CREATE DATABASE shop OWNER shop`, the usual way since Postgres 15. `shop` has a function with SECURITY
DEFINER that adds a partition. Import over SQL. Migrate as `shop`, and call the function as `app`.
Expected: both work, as in the source and after an import of files.
Got: "permission denied for schema public" for both.
Cause: `public` belongs to pg_database_owner, which in the copy means `app`. crates/logical/src/plan.rs:19-20 drops
the entry DATABASE with its owner, and line 264 drops what depends on it. crates/logical/src/sql/roles.sql:41-44
carries over only the right to create schemas, and nothing that pg_database_owner owns or was granted.
Control: `shop` also has that right by a plain GRANT.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
sql(source.url(), "CREATE ROLE shop LOGIN")
superuser, reader = source.shop("OWNER shop")
if CONTROL:
    sql(superuser, "GRANT CREATE ON SCHEMA public TO shop")
sql(
    source.url("shop", "shop"),
    """
    CREATE TABLE events (year int) PARTITION BY LIST (year);
    CREATE FUNCTION add_year(year int) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('CREATE TABLE public.events_%s PARTITION OF public.events FOR VALUES IN (%1$s)', year);
    END $$""",
)

code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say(printed)
if code:
    unreached("the import failed")

copy, wrong = c.url("shop/main"), []
for query, there, here in [
    ("CREATE TABLE coupons (code text)", source.url("shop", "shop"), as_role(copy, "shop")),
    ("SELECT add_year(2028)", reader, copy),
]:
    there, here = [attempt(sql, url, query)[:2] for url in (there, here)]
    if not there[0]:
        unreached(f"the source refuses {query}: {there[1]}")
    say(f"{query}: in the copy", "it works" if here[0] else here[1])
    if not here[0]:
        wrong.append(query)
verdict(wrong, "the database's owner has lost its rights in public")
