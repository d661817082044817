"""Long after CREATE DATABASE with FILE_COPY has ended, its pages count as such that cannot be evicted, and cost the
primary its sessions.

Steps: give the scratches 256 MiB. Copy a database of 180 MiB with FILE_COPY, keep one idle session, and wait.
Another tenant then fills a temporary table of 90 MiB.
Expected: the primary drops pages that page servers have. Got: it is stopped, since "its host's disk is full".
Control: the strategy WAL_LOG.

Cause: pages that were offered before the copy's record are in `List::Kept`, which the host is told cannot go.
`evict_batch` (preload/src/scratch/eviction.rs) offers kept pages again only beside others, while `droppable` is
above the target. So an idle compute never does.
Fix to try: have the background writer offer each kept page again once WAL has been flushed since its last offer.
"""

from lib.faults import *

c = Small(scratch_disk="256MiB")
url, neighbour = c.tenant("shop", version(17)), c.tenant("other", version(17))
sql(url, "create database seed")
# One row to a page keeps the WAL small.
sql(
    psycopg.conninfo.make_conninfo(url, dbname="seed"),
    "create table orders with (fillfactor = 10) as select i, ''::char(500) from generate_series(1, 22000) i",
)
keeper = session(url)
keeper.execute(f"create database trial template seed strategy {'wal_log' if CONTROL else 'file_copy'}")
time.sleep(15)
load = attempt(
    sql,
    neighbour,
    "create temp table t as select ''::char(1000) from generate_series(1, 7 * 128 * 90)",
    "select pg_sleep(3)",
)
alive = attempt(keeper.execute, "select 1")
verdict(not (load[0] and alive[0]), f"the neighbour's table: {load[:2]}; the primary's session: {alive[:2]}")
