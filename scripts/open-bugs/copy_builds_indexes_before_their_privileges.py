"""A copy over SQL fails if an index's function reaches into a schema that its table's owner has only by a GRANT.

Steps: extensions are kept in a schema of their own, which everybody may use. The application's role owns a table,
and has the usual index on an immutable wrapper of unaccent. Import over SQL.
Expected: a copy with that index.
Got: "permission denied for schema extensions". With the wrapper in SQL, --partial gives a copy without the index.
With one in PL/pgSQL the rehearsal passes, the load fails, and no option helps. `pg_dump | psql` lacks the index
too.
Cause: Postgres builds an index as its table's owner. crates/logical/src/plan.rs:272 puts every GRANT into
Phase::Privileges, after the indexes, and plan.rs:293 opens schemas for CREATE only.
Control: the application's role owns that schema too.
"""

from lib.sources import *

source, c = Stock(17), Cluster()
superuser, reader = source.shop()
sql(
    superuser,
    f"""
    CREATE ROLE shop LOGIN; GRANT CREATE ON SCHEMA public TO shop;
    CREATE SCHEMA extensions AUTHORIZATION {'shop' if CONTROL else 'postgres'};
    GRANT USAGE ON SCHEMA extensions TO PUBLIC;
    CREATE EXTENSION unaccent SCHEMA extensions""",
)
sql(
    source.url("shop", "shop"),
    """
    CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql
        AS $$ SELECT extensions.unaccent('extensions.unaccent', $1) $$;
    CREATE TABLE towns (name text); INSERT INTO towns VALUES ('Málaga'), ('Nîmes');
    CREATE UNIQUE INDEX by_name ON towns (plain(name))""",
)


def has_index(url):
    return sql(url, "SELECT to_regclass('by_name') IS NOT NULL") == [(True,)]


code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say("exit code", code, printed[-300:])
if code and "by_name" not in printed:
    unreached(printed)
verdict(code != 0 or not has_index(c.url("shop/main")), "a sound database cannot be copied whole")
