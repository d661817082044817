"""A fork that is made just after ALTER DATABASE ... SET TABLESPACE has returned still has the database's old files,
for good.

Steps: move a database out of a tablespace, and fork at once. In the fork, drop that tablespace, or move the
database back.
Expected: both work, as on the parent, and as on stock Postgres after a crash at that moment. Got: "is not empty",
and "are already in tablespace".
Cause: Postgres removes the old directory after its commit, and logs that in a transaction without an id, which it
does not flush. The library counts only a commit with an id as unsaved
(crates/preload/src/calls/transactions.rs:41), so the fork does not wait for that record, and storage has only the
record to go by (crates/postgres/src/ingest/files.rs:85). `control` waits a second before the fork. PG=16 picks the
version.
"""

import sys
from lib.cluster import *
from lib.writes import Stock, VERSION


def prepare(url):
    sql(
        url,
        "set allow_in_place_tablespaces = on",
        "create tablespace slow location ''",
        "create database orders tablespace slow",
    )


def move(url):
    sql(url, "alter database orders set tablespace pg_default")


def tidy(url):
    return [
        attempt(sql, url, it)[1]
        for it in (
            "alter database orders set tablespace slow",
            "alter database orders set tablespace pg_default",
            "drop tablespace slow",
        )
    ]


stock = Stock("allow_in_place_tablespaces=on")
prepare(stock.url)
move(stock.url)
stock.stop("immediate")
stock.start()
assert tidy(stock.url) == [None] * 3
stock.close()
c = Cluster()
c.tenant("shop", postgres=str(VERSION))


def admin(branch):
    return c.api("GET", c.b(branch) + "/url?admin=true")["url"]


main = admin("shop/main")
prepare(main)
with psycopg.connect(main, autocommit=True) as session:
    session.execute("alter database orders set tablespace pg_default")
    if "control" in sys.argv:
        time.sleep(1)
    c.fork("shop/pr")
got = tidy(admin("shop/pr"))
say("in the fork:", got)
assert tidy(main) == [None] * 3
verdict(got != [None] * 3, "the fork has files that its parent had removed")
