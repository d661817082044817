"""A table that is dropped after a restore of its branch keeps its space for ever.

Steps: import a table of 100 MiB with --history 0s. Restore main, and purge the branch that keeps its former state.
Drop the table, stop the compute, and run `silt branch cleanup`. The control leaves out the restore.
Expected: main is the only branch and has no history, so nothing can read the table, and all but 32 MiB of it goes.
Got: nothing is freed, however often cleanup runs.
Cause: a restore (also an undelete or a rescue) moves the branch to a child timeline, whose pin keeps all that the
parent has at the fork (controller/src/background/cleanup.rs:76). Only the first timeline's own erasures free an
image (cleanup.rs:202, layers/src/compaction/free_image.rs:26-37). A child's erasures never reach its parent.
"""

from lib.layers import *

source = stock(
    f"create table big as select g, {noise('g')} p from generate_series(1, 100000) g",
    "create table small as select 1 a",
)
c = Cluster(spare_computes=0, cleanup_period="1s")
c.cli("tenant", "import", "t", "--from", source, "--history", "0s")


def stored():
    return c.api("GET", "/tenants/t/storage")["bytes"] >> 20


before = stored()
sql(c.url("t/main"), "insert into small values (2)")
if not CONTROL:
    c.do("t/main", "restore", {"at": c.lsn("t/main"), "keep_as": "old"})
    c.cli("branch", "delete", "t/old", "--purge")
sql(c.url("t/main"), "drop table big")
c.do("t/main", "compute/stop")
say(c.cli("branch", "list", "t"))
freed = until(lambda: c.cli("branch", "cleanup", "t/main") and stored() < before - 60, 30)
say(f"stored: {before} MiB after the import, {stored()} MiB now")
assert before > 95 and sql(c.url("t/main"), "select count(*) from small") == [(2,)]
verdict(not freed, "the dropped table is still stored, though nothing can read it")
