"""An import of files fails with a PANIC if the source has more than ten replication origins, as a subscriber of eleven
has.

Steps: a source with max_replication_slots = 20 and eleven origins that have made progress. Import its files.
Expected: it is imported.
Got: "postgres failed (signal: 6 (SIGABRT)) ... PANIC: could not find free replication state, increase
max_replication_slots". No option sets that for the copy.
Cause: crates/postgres/src/image/adoption.rs:159-163 empties pg_replslot but keeps pg_logical/replorigin_checkpoint,
and crates/postgres/src/image/staging.rs:114-121 leaves the limit at 10.
Control: ten origins.
"""

from lib.copies import *

source, c, count = Stock(17, "max_replication_slots=20"), Cluster(), 10 if CONTROL else 11
owner, _ = source.shop()
sql(
    owner,
    "CREATE TABLE orders AS SELECT 1 AS id",
    f"SELECT pg_replication_origin_create('region_' || n) FROM generate_series(1, {count}) n",
    f"SELECT pg_replication_origin_advance('region_' || n, '0/1') FROM generate_series(1, {count}) n",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", owner)
say(printed.splitlines()[-1])
if code and "replication" not in printed:
    unreached("it failed for another reason")
verdict(code or sql(c.url("shop/main"), "TABLE orders") != [(1,)], "a sound source cannot be imported")
