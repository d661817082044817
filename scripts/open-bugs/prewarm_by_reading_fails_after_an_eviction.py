"""pg_prewarm(table, 'read') fails with "Input/output error" on a sound table.

Steps: load a table and another in one transaction, so that the first is evicted with its command ids. Update a few
of its rows. Load more, which raises the floor while those pages stay dirty in shared buffers. Call
pg_prewarm(table, 'read'), which reads the file and not the buffers.
Expected: the number of blocks, as on stock Postgres. Got: an error.
Cause: storage's page has moved on under its patch, which `read_evicted` takes for a fault
(crates/compute/src/storage/mod.rs:176). It counts on Postgres never reading a page that is dirty in its buffers.
`control` runs CHECKPOINT first. PG=16 picks the version.
"""

import sys
from lib.cluster import *
from lib.writes import VERSION

c = Cluster(scratch_target="8MiB")
url = c.tenant("shop", postgres=str(VERSION))
admin = c.api("GET", c.b("shop/main") + "/url?admin=true")["url"]
sql(admin, "create extension pg_prewarm")


def load(name, rows):
    return (
        f"create table {name} with (autovacuum_enabled = off) as select i, repeat('x', 1000) as note from"
        f" generate_series(1, {rows}) i"
    )


sql(
    url,
    "begin",
    load("t", 60_000),
    load("u", 60_000),
    "commit",
    "update t set note = 'new' where ctid in ('(5,1)', '(500,1)', '(5000,1)')",
    load("v", 60_000),
)
if "control" in sys.argv:
    sql(admin, "checkpoint")
ok, said, _ = attempt(sql, admin, "select pg_prewarm('public.t', 'read')")
say(said)
assert ok or "Input/output" in said
verdict(not ok, "a sound table cannot be read")
