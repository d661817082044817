"""A stop forgets the vacuumed space of a table that has no index.

Steps: on Postgres 17 or 18, fill a table that has no index, delete every second row, and VACUUM. Stop the compute
cleanly. VACUUM again, and insert fewer rows than were deleted. Do that four times.
Expected, and got on 15 and 16: the table stays at 1,177 pages.
Got: it grows by about 530 pages each time, with no more rows than at first. The later VACUUM does not help, since
it skips all-visible pages.
Cause: crates/postgres/src/wal/effect/free_space_change.rs:56 counts freed rows only in PRUNE_VACUUM_CLEANUP. From
17 on, the vacuum of a table without indexes frees them in its first pass, in PRUNE_VACUUM_SCAN, and writes no
second record. So the stored free-space map never hears of them.
`control` leaves out the stops. PG picks the version.
"""

import os
import sys
from lib.cluster import *

c = Cluster()
c.cli("tenant", "create", "t", "--postgres", os.environ.get("PG", 17))
url = c.url("t/main")


def add(rows):
    return f"insert into events select i, repeat('x', 200) from generate_series(1, {rows}) i"


def size():
    return sql(url, "select pg_relation_size('events') / 8192, count(*) from events")[0]


sql(url, "create table events(i int, p text) with (autovacuum_enabled = off)", add(40000))
first = size()
say("pages and rows:", first)
for _ in range(4):
    sql(
        url,
        "delete from events where ctid = any(array(select ctid from events order by random() limit 18000))",
        "vacuum events",
    )
    if "control" not in sys.argv:
        c.cli("compute", "stop", "t/main")
    sql(url, "vacuum events", add(18000))
    say("pages and rows:", size())
verdict(size()[0] > first[0] * 1.1, f"the same number of rows took {first[0]} pages, and now takes {size()[0]}")
