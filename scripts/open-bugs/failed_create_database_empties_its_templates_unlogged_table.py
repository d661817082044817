"""A CREATE DATABASE that passes the scratch's limit makes the next stop empty the template's unlogged table.

Steps: Postgres 15, `--scratch-limit 128MiB`. An unlogged table grows to 170 MB over three clean stops. Its database
is then the template of a CREATE DATABASE with the default strategy. That fails. The compute is stopped, and the
table is counted. The limit never falls, and no node fails.
Expected: "No space left on device", a clean stop, and 150,000 rows.
Got: "buffer is pinned in InvalidateBuffer", a stop that "could not save its unlogged tables", and 0 rows.
Cause: this strategy writes a file's last block first, and then fills the others through the buffers. So the check
that keeps room for dirty buffers is made once, for one page (`crates/preload/src/scratch/mod.rs:159`). The scratch
fills up, and a write of the new database's own buffer fails. Postgres's cleanup then stops at that pinned buffer,
and leaves the files and dirty buffers. The shutdown checkpoint cannot write them.
Control: the strategy `FILE_COPY`, which fails alone.
"""

import sys
from lib.cluster import *

c = Cluster(scratch_limit="128MiB", postgres_settings="autovacuum=off")
c.cli("tenant", "create", "t", "--postgres", 15)
url, admin = c.url("t/main"), c.cli("url", "t/main", "--admin")
sql(url, "create unlogged table big (a int, b text)")
for _ in range(3):
    sql(url, "insert into big select g, repeat('x', 1000) from generate_series(1, 50000) g")
    c.cli("compute", "stop", "t/main")
strategy = " strategy file_copy" if "control" in sys.argv else ""
ok, error, _ = attempt(sql, admin, "create database d template app" + strategy)
say("CREATE DATABASE:", error)
assert ok or "No space left" in error or "pinned" in error, error
say("stop:", attempt(c.cli, "compute", "stop", "t/main")[1])
rows = sql(url, "select count(*) from big")[0][0]
verdict(rows != 150000, f"the template's table has {rows} of 150000 rows")
