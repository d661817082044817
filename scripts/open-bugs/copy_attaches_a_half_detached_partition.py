"""A copy over SQL shows the rows of a partition that the source is detaching, and no longer shows.

Steps: DETACH PARTITION ... CONCURRENTLY meets a statement_timeout while it waits for a reader. The partition stays
"detach pending", and queries of its table pass it by. Import over SQL.
Expected: the source's answers, or a line that names the partition.
Got: success, and nothing is named. The table has 10 rows in the source and 30 in the copy. DETACH ... FINALIZE,
which the source needs next, fails on the copy. `pg_dump | psql` has the same fault.
Cause: crates/logical/src/snapshot.rs:101 takes the schema from pg_dump, which attaches such a partition like any
other. Nothing reads pg_inherits.inhdetachpending (sql/relations.sql:18, sql/omissions.sql).
Control: the command ends.
"""

from lib.sources import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(
    owner,
    """
    CREATE TABLE events (day int) PARTITION BY RANGE (day);
    CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (1) TO (21);
    CREATE TABLE new_events PARTITION OF events FOR VALUES FROM (21) TO (99);
    INSERT INTO events SELECT generate_series(1, 30)""",
)
with psycopg.connect(owner) as report:
    if not CONTROL:
        report.execute("SELECT count(*) FROM events")
    attempt(sql, owner, "SET statement_timeout = '5s'", "ALTER TABLE events DETACH PARTITION old_events CONCURRENTLY")
if sql(owner, "SELECT count(*) FROM pg_inherits WHERE inhdetachpending") != [(int(not CONTROL),)]:
    unreached("the detach")

code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say("exit code", code, printed)
if "old_events" in printed:
    verdict(False, "")
if code:
    unreached(printed)
there, here = (sql(url, "SELECT count(*) FROM events") for url in (owner, c.url("shop/main")))
say("source:", there, "copy:", here)
say(
    "FINALIZE on the copy:",
    attempt(sql, c.url("shop/main"), "ALTER TABLE events DETACH PARTITION old_events FINALIZE")[:2],
)
verdict(there != here, "the copy's table has rows that the source's does not show")
