"""A failed move of a database to a tablespace leaves its copy behind in storage.

Steps: an operator has made an in-place tablespace. ALTER DATABASE ... SET TABLESPACE copies a database there, waits
for another session's ALTER DATABASE, and is cancelled by lock_timeout. Postgres removes its copy. Some rows change,
and the statement is repeated: (a) at once, or (b) after a clean stop.
Expected: it succeeds, and the database can be read.
Got: (a) It succeeds, but reading the table then fails with "Input/output error" until the compute stops. (b) "some
relations of database ... are already in tablespace", at every try.
Cause: `movedb` logs its copy, and its failure callback removes the directory without a record.
crates/postgres/src/ingest/mod.rs:228 makes the copy in storage, and nothing erases it. In (b) the next compute
lists it. In (a) the second copy's pages are evicted with patches against the stale one
(crates/compute/src/storage/eviction.rs:113), which the second record then replaces. Only (a) needs the small
scratch target, or else a database of over 1 GiB.
`control` leaves out the first try. PG picks the version.
"""

import os
import sys
from lib.cluster import *

c = Cluster(scratch_target="4MiB")
move = "alter database shop set tablespace space"


def fails(name):
    c.cli("tenant", "create", name, "--postgres", os.environ.get("PG", 17))
    url = c.url(name + "/main")
    sql(
        c.cli("url", name + "/main", "--admin"),
        "set allow_in_place_tablespaces = on",
        "create tablespace space location ''",
        "grant create on tablespace space to app",
    )
    sql(url, "create database shop")
    shop = psycopg.conninfo.make_conninfo(url, dbname="shop")
    sql(
        shop,
        "create table t with (fillfactor = 80, autovacuum_enabled = off) as"
        " select i, 0 n, repeat('x', 200) p from generate_series(1, 300000) i",
    )
    if "control" not in sys.argv:
        with psycopg.connect(url) as other:
            other.execute("alter database shop connection limit 50")
            ok, error, _ = attempt(sql, url, "set lock_timeout = '2s'", move)
            say(name, "the first try:", error)
        if ok or "while updating tuple" not in error:
            sys.exit(2)
    sql(shop, "update t set n = 1 where i % 100 = 0")
    if name == "later":
        c.cli("compute", "stop", name + "/main")
    ok, error, _ = attempt(sql, url, move)
    say(name, "the move:", error or "ok")
    sql(url, "create table more as select repeat('x', 900) from generate_series(1, 30000)")
    rows = attempt(sql, shop, "select count(*), sum(n) from t")[1]
    say(name, "the table:", rows)
    return not ok or rows != [(300000, 3000)]


bad = [name for name in ("at-once", "later") if fails(name)]
verdict(bad, f"a copy that Postgres had removed is still in storage, and breaks the next try: {bad}")
