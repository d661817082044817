"""A clean stop forgets how far a replication origin has come, so a client that feeds a branch applies its changes
twice.

Steps: an operator lets `app` call the functions of replication origins. A client applies changes 1 to 5, each in a
transaction that records its position in an origin, as tools that follow another database do. The compute stops, as
when it is idle. The client asks for the origin's progress, and goes on from there up to 8. The same on stock
Postgres, with a restart.
Expected: 8 rows, as on stock Postgres. A refusal to use origins would also do.
Got: the origin is still there, but its progress is NULL, with no error. The client begins again: 13 rows. A fork
and an export have no progress either.
Cause: crates/postgres/src/wal/effect/mod.rs:41 ignores the records of origins, ingest/transactions.rs:122 keeps no
commit's origin LSN, and crates/preload/src/path.rs:14 drops the file.
Control: nothing stops.
"""

from lib.sources import *

stock, c = Stock(15), Cluster()
sql(stock.url(), "CREATE ROLE app LOGIN", "CREATE DATABASE app OWNER app")
c.cli("tenant", "create", "shop", "--postgres", 15)


def feed(url, last):
    with psycopg.connect(url, autocommit=True) as it:
        done = it.execute("SELECT coalesce(pg_replication_origin_progress('feed', true) - '0/0', 0)::int").fetchone()[0]
        it.execute("SELECT pg_replication_origin_session_setup('feed')")
        for change in range(done + 1, last + 1):
            with it.transaction():
                it.execute(
                    f"SELECT pg_replication_origin_xact_setup('0/{change}', now()); INSERT INTO changes VALUES"
                    f" ({change})"
                )
        it.execute("SELECT pg_replication_origin_session_reset()")


def play(superuser, url, restart):
    for (name,) in sql(
        superuser, "SELECT oid::regprocedure::text FROM pg_proc WHERE proname ^@ 'pg_replication_origin_'"
    ):
        sql(superuser, f"GRANT EXECUTE ON FUNCTION {name} TO app")
    ok, why, _ = attempt(
        lambda: (sql(url, "CREATE TABLE changes (id int)", "SELECT pg_replication_origin_create('feed')"), feed(url, 5))
    )
    if not ok:
        return why
    if not CONTROL:
        restart()
    feed(url, 8)
    return sql(url, "SELECT count(*) FROM changes")


there = play(stock.url("app"), stock.url("app", "app"), lambda: (stock.stop(), stock.start()))
here = play(admin(c, "shop/main"), c.url("shop/main"), lambda: c.cli("compute", "stop", "shop/main"))
say("stock:", there, "branch:", here)
if there != [(8,)]:
    unreached(there)
if isinstance(here, str) and "origin" not in here:
    unreached(here)
verdict(not isinstance(here, str) and here != there, "changes were applied twice")
