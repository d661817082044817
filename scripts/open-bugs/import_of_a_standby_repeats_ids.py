"""After an import from a standby, a sequence hands out values that committed rows already have.

Steps: on a stock primary, make a database from a template that has three rows, and insert ten more there.
Checkpoint. Import the standby once it has all of them. Insert a row on the new tenant. Expected: an id above all
others. Got: the id of a committed row, or with a key, an error.
Cause: CREATE DATABASE, ALTER SEQUENCE and SET LOGGED log a sequence with `log_cnt` above zero, and that many
nextval calls then write no WAL. `Sequences` makes up for this, but not for a page at or below the image's LSN,
which it takes for exact (crates/postgres/src/sequences/mod.rs:76). A standby's page came from WAL, so it is behind
until the primary next logs that sequence. `control` imports the primary. PG=16 picks the version.
"""

import sys
from lib.cluster import *
from lib.writes import Stock

primary = Stock()
standby = Stock(standby_of=primary)


def shop(server):
    return server.url.removesuffix("postgres") + "shop"


sql(
    primary.url,
    "create table invoices (id serial, note text)",
    "insert into invoices (note) values ('a'), ('b'), ('c')",
    "create database shop template postgres",
)
sql(shop(primary), "insert into invoices (note) select 'later' from generate_series(1, 10)", "checkpoint")
end = sql(primary.url, "select pg_current_wal_flush_lsn()::text")[0][0]
while not sql(standby.url, f"select pg_last_wal_replay_lsn() >= '{end}'")[0][0]:
    time.sleep(0.1)
c = Cluster()
c.cli("tenant", "import", "shop", "--from", shop(primary if "control" in sys.argv else standby))
url = c.url("shop/main")
ids = [it for it, in sql(url, "select id from invoices")]
assert len(ids) == 13
new = sql(url, "insert into invoices (note) values ('new') returning id")[0][0]
say("the ids go up to", max(ids), "and the next is", new)
verdict(new in ids, f"the sequence gave {new} again")
