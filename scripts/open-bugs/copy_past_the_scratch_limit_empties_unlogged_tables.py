"""On Postgres 16 to 18, a COPY that passes the scratch's limit ends the compute and empties other tables.

Steps: one compute on its host, `--scratch-limit 256MiB`, Postgres 17. The unlogged table `kept` has 1,000 rows,
which a clean stop has saved. One session copies 400 MB into another unlogged table, and gets "No space left on
device". A second session then reads a logged table through its index, for 8 s. Then the compute is stopped, and
`kept` is counted. The limit never falls, and no node fails.
Expected: only the COPY fails. So it is on Postgres 15, and with INSERT on any version.
Got: the reads fail with "could not write block". After 3 s the compute is discarded with all its sessions, and
`kept` has 0 rows. With no reader, the next stop fails instead, and `kept` is emptied all the same.
Cause: a relation must stop growing while all dirty buffers still have room. That is checked only when Postgres
writes a page beyond a file's end (`crates/preload/src/scratch/mod.rs:159`, `scratch/eviction.rs:212`). From 16 on,
COPY, CREATE TABLE AS and contended inserts extend by over 8 blocks with `posix_fallocate`, which only sets the
length (`crates/preload/src/calls/contents.rs:82`). So the table grows until the scratch is full, and the buffers
that are dirty then can never be written (`scratch/eviction.rs:89`).
Control: the same on Postgres 15.
"""

import sys
from lib.cluster import *

version = 15 if "control" in sys.argv else 17
c = Cluster(scratch_limit="256MiB")
c.cli("tenant", "create", "t", "--postgres", version)
url = c.url("t/main")
sql(
    url,
    "create unlogged table kept as select generate_series(1, 1000) g",
    "create unlogged table staging (a int, b text) with (autovacuum_enabled = off)",
    "create table orders (id int primary key, b text)",
    "insert into orders select g, repeat('x', 1000) from generate_series(1, 100000) g",
)
c.cli("compute", "stop", "t/main")
assert sql(url, "select count(*) from kept") == [(1000,)]
reader = psycopg.connect(url, autocommit=True)
reader.execute("set enable_seqscan = off; set enable_bitmapscan = off")


def load():
    with psycopg.connect(url, autocommit=True) as k, k.cursor().copy("copy staging from stdin") as copy:
        for _ in range(400):
            copy.write(("1\t" + "x" * 1000 + "\n") * 1000)


ok, error, _ = attempt(load)
say("COPY:", error)
assert not ok and "No space left" in error, "the COPY did not reach the limit"

failures = []
for _ in range(8):
    ok, result, _ = attempt(lambda: reader.execute("select sum(length(b)) from orders where id > 0").fetchall())
    if not ok and result not in failures:
        failures.append(result)
        say("other session:", result)
    time.sleep(1)
reader.close()
say("stop:", attempt(c.cli, "compute", "stop", "t/main")[1])
rows = sql(url, "select count(*) from kept")[0][0]
verdict(
    failures or rows != 1000, f"another session met {len(failures)} kinds of error, and `kept` has {rows} of 1000 rows"
)
