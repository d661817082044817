"""Autovacuum of an unlogged table that is larger than the scratch makes the next idle stop empty it.

Steps: one compute on its host, `--scratch-limit 128MiB`. Three computes in turn each insert 54 MB into an unlogged
table, and stop cleanly. No statement fails, and the table has 1,200,000 rows in 161 MB. Autovacuum is then allowed
on it. A client counts the rows and leaves, and the branch falls asleep by itself. The limit never falls, and no
node fails. Only autovacuum's pause and the idle timeout are shortened.
Expected: 1,200,000 rows after the next wake, whether or not the vacuum could end.
Got: 0 rows, and no client ever saw an error. The host logs "its stop is a crash", or discards the compute. A VACUUM
by hand does the same, on Postgres 15 as on 18.
Cause: room for dirty buffers is kept only when a relation grows (`crates/preload/src/scratch/eviction.rs:212`).
Pages of a saved unlogged table are changed in place. Vacuum marks each all-visible, so storage's copy differs and
none can be evicted (`crates/postgres/src/patch/mod.rs:39`). They fill the scratch up to `limit_for_buffers`. The
vacuum's last buffers then never find room, so the shutdown checkpoint fails, and `crates/compute/src/stop.rs` saves
nothing, not even the marker for the rows that were saved before.
Control: autovacuum stays off for that table.
"""

import sys
from lib.cluster import *

c = Cluster(
    scratch_limit="128MiB", idle_timeout="5s", postgres_settings="autovacuum_naptime=1;autovacuum_vacuum_cost_delay=0"
)
url = c.tenant("t")
sql(url, "create unlogged table events (a int, b text) with (autovacuum_enabled = off)")
for _ in range(3):
    sql(url, "insert into events select g, repeat('x', 100) from generate_series(1, 400000) g")
    c.cli("compute", "stop", "t/main")
if "control" not in sys.argv:
    sql(url, "alter table events reset (autovacuum_enabled)")
assert sql(url, "select count(*) from events") == [(1200000,)]


# A fix may let autovacuum fail again and again, and so keep the branch awake.
def is_asleep():
    return "asleep" in c.cli("compute", "show", "t/main", check=False)


due = time.time() + 60
while not is_asleep() and time.time() < due:
    time.sleep(1)
if not is_asleep():
    say("stop:", attempt(c.cli, "compute", "stop", "t/main")[1])
for line in c.log("compute-1").splitlines():
    if "is a crash" in line or "discarded" in line:
        say(line)
rows = sql(url, "select count(*) from events")[0][0]
verdict(rows != 1200000, f"{rows} of 1200000 rows are left after the branch slept")
