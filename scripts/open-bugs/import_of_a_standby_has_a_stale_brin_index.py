"""After an import from a standby, a BRIN index misses committed rows, with no error.

Steps: on a stock primary, make a database from a template that has a BRIN index. Import its standby. On the new
tenant, update the old rows, let the table grow, and vacuum. Look for the updated rows through the index. Expected:
what a scan finds. Got: fewer.
Cause: CREATE DATABASE logs a range map without its entries, so on a standby the map is blank and the summaries are
orphans. They go stale, and Postgres links them again as the map grows. Ingest makes up for this in Silt's own WAL
(crates/postgres/src/ingest/brin_copy.rs), and a compute mends what 0.1 stored
(crates/compute/src/legacy/brin_repair.rs). An import takes the pages as they are
(crates/postgres/src/image/metapages.rs corrects only metapages), though docs/import-export.md recommends a standby.
`control` imports the primary. PG=16 picks the version.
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
    "create table events (day int, note text) with (fillfactor = 10, autovacuum_enabled = off)",
    "insert into events select i, repeat('x', 100) from generate_series(1, 500) i",
    "create index on events using brin (day) with (pages_per_range = 1)",
    "create database shop template postgres",
    "checkpoint",
)
end = sql(primary.url, "select pg_current_wal_flush_lsn()::text")[0][0]
while not sql(standby.url, f"select pg_last_wal_replay_lsn() >= '{end}'")[0][0]:
    time.sleep(0.1)
c = Cluster()
c.cli("tenant", "import", "shop", "--from", shop(primary if "control" in sys.argv else standby))
url = c.url("shop/main")
sql(
    url,
    "update events set day = -day",
    "insert into events select i, repeat('x', 100) from generate_series(1000, 10000) i",
)
sql(url, "select brin_summarize_range('events_day_idx', 1500)", "vacuum events")
query = "select count(*) from events where day < 0"
assert "events_day_idx" in str(sql(url, "set enable_seqscan = off", "explain " + query))
by_index, by_scan = (
    sql(url, "set enable_seqscan = off", query)[0][0],
    sql(url, "set enable_bitmapscan = off", query)[0][0],
)
assert by_scan == 500
verdict(by_index != by_scan, f"the index finds {by_index} of {by_scan} rows")
