"""A copy over SQL runs the source's functions with no search path, so a generated column and an index come out wrong.

Steps: a database with no setting of its own, on Postgres 15. It has citext in `public`, and a function in SQL that
compares a citext with `=`. A generated column and a partial index use it. Import over SQL, with no masking.
Expected: the source's answers, or a refusal.
Got: success, and nothing is named. The generated column is true in 1 row, where the source has 3. A scan finds
those 3 rows, and the index finds 1. With no search path, `=` is that of text, which minds case. A function that
calls another by its short name fails the load instead, or gives NULL if it catches errors. `pg_dump | psql` has the
same fault.
Cause: crates/logical/src/connection/mod.rs:37 sets `search_path = ''` in the sessions that load rows and build
indexes. Only materialized views get the usual path back (plan.rs:257).
Control: the function names its operator's schema.
"""

from lib.sources import *

source, c = Stock(15), Cluster()
owner, reader = source.shop()
equals = "OPERATOR(public.=)" if CONTROL else "="
sql(
    owner,
    f"""
    CREATE EXTENSION citext;
    CREATE FUNCTION is_open(citext) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$ SELECT $1 {equals} 'open' $$;
    CREATE TABLE tickets (id int, state citext, waiting boolean GENERATED ALWAYS AS (is_open(state)) STORED);
    INSERT INTO tickets VALUES (1, 'open'), (2, 'Open'), (3, 'OPEN'), (4, 'done');
    CREATE INDEX ON tickets (id) WHERE is_open(state)""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
if code and not CONTROL and ("is_open" in printed or "tickets" in printed):
    verdict(False, "")
if code:
    unreached(printed)


def look(url):
    query = "SELECT count(id) FROM tickets WHERE is_open(state)"
    plan = sql(url, "SET enable_seqscan = off", "EXPLAIN " + query)
    if "tickets_id_idx" not in str(plan):
        unreached(plan)
    return {
        "by a scan": sql(url, "SET enable_indexscan = off; SET enable_bitmapscan = off", query),
        "by the index": sql(url, "SET enable_seqscan = off", query),
        "generated": sql(url, "SELECT count(*) FROM tickets WHERE waiting"),
    }


there, here = look(owner), look(c.url("shop/main"))
say("source:", there)
say("copy:  ", here)
verdict(there != here, "the copy's index and generated column differ from the source's")
