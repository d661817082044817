"""A commit's time that a freeze had dropped shows again after a clean stop.

Steps: with `track_commit_timestamp`, commit a row, and freeze every database. `pg_xact_commit_timestamp` gives
NULL. Stop, and ask again.
Expected: NULL. Got: the commit's true time. It harms nothing.
Cause: crates/postgres/src/ingest/transactions.rs:174 ignores a checkpoint's oldest commit time.
Control: no freeze.
"""

from lib.faults import *

c = Small(postgres_settings="track_commit_timestamp=on")
url = c.tenant("t")
admin = c.admin("t/main")
xid = one(url, "CREATE TABLE t (n int)", "INSERT INTO t VALUES (1) RETURNING xmin::text")


def ask():
    return one(url, f"SELECT pg_xact_commit_timestamp('{xid}')::text")


if not CONTROL:
    sql(admin, "ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    for (name,) in sql(admin, "SELECT datname FROM pg_database"):
        sql(with_database(admin, name), "VACUUM FREEZE")
before = ask()
c.cli("compute", "stop", "t/main")
after = ask()
verdict(before != after, f"the answer was {before}, and after a clean stop is {after}")
