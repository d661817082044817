"""Imported tables of 100 MiB together are dropped, and nothing is freed, since each is small.

Control: it is one table.
"""

from lib.layers import *

TABLES = [f"t{n}" for n in range(1 if CONTROL else 400)]
ROWS = f"select g, {noise('g')} p from generate_series(1, {100000 // len(TABLES)}) g"
source = stock(*[f"create table {name} as {ROWS}" for name in TABLES])
c = Cluster("--pageservers", 1, spare_computes=0, cleanup_period="1s")
c.cli("tenant", "import", "t", "--from", source, "--history", "0s")


def stored():
    return c.api("GET", "/tenants/t/storage")["bytes"] >> 20


before = stored()
assert before > 95
sql(c.url("t/main"), "drop table " + ", ".join(TABLES))
c.do("t/main", "compute/stop")
freed = until(lambda: c.cli("branch", "cleanup", "t/main") and stored() < before - 60, 30)
verdict(not freed, f"{stored()} of {before} MiB are still stored")
