"""After a failed ALTER DATABASE ... SET TABLESPACE, a second try succeeds and leaves pages unreadable.

Steps: shared buffers of 8 MiB and a scratch target of 1 MiB stand in for a database over 1 GiB. A move of a
database to a tablespace fails after its copy, here by a lock timeout. Some of its rows are deleted. The move is
made again, and succeeds. Its table is counted. No node fails.
Expected: 25,715 rows, as on stock Postgres.
Got: "could not read block: Input/output error", until the compute stops. The host logs "has changed since its
eviction". If the compute is stopped between the two tries instead, the first copy's files come back: the move is
then refused with "some relations of database are already in tablespace".
Cause: Postgres removes a failed move's files without a WAL record, so storage keeps that copy. The second try
writes its files before its record. Eviction compares those pages with the stale copy, and keeps patches against it
(`crates/compute/src/storage/eviction.rs:111`). The record then replaces the pages under those patches
(`crates/postgres/src/ingest/files.rs:84`), and the fingerprint fails (`storage/mod.rs:174`).
Control: there is no first try.
"""

import sys
from lib.cluster import *
from psycopg.conninfo import make_conninfo

MOVE = "alter database d set tablespace ts"
c = Cluster(shared_buffers="8MiB", scratch_target="1MiB", postgres_settings="autovacuum=off")
url = make_conninfo(c.tenant("t"), dbname="d")
admin = c.cli("url", "t/main", "--admin")
sql(admin, "set allow_in_place_tablespaces = on", "create tablespace ts location ''", "create database d owner app")
sql(url, "create table t as select g a, repeat('x', 1000) b from generate_series(1, 30000) g")
if "control" not in sys.argv:
    with psycopg.connect(admin) as other:
        other.execute("alter database d connection limit 50")
        ok, error, _ = attempt(sql, admin, "set lock_timeout = '1s'", MOVE)
        assert not ok and "lock timeout" in error, error
        other.rollback()
sql(url, "delete from t where a % 7 = 0")
ok, result, _ = attempt(sql, admin, MOVE)
if ok:
    time.sleep(2)
    ok, result, _ = attempt(sql, url, "select count(*) from t")
verdict(result != [(25715,)], str(result))
