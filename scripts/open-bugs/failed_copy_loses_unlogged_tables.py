"""A COPY into an unlogged table that passes the scratch's limit empties the other unlogged tables.

Steps: on Postgres 16, 17 or 18, a table `keep` has 1,000 committed unlogged rows. A COPY into another unlogged
table passes --scratch-limit, fails, and is rolled back. The limit never changes, and no other tenant exists. Then
(a) another session reads a logged table, or (b) the compute is stopped.
Expected, and got on Postgres 15 or with INSERT for COPY: "could not extend file". Reads go on, the stop is clean,
and `keep` keeps its rows.
Got: "could not write block". (a) The reads fail too, and after 3 s the compute is discarded with all its sessions.
(b) The stop fails. Either way `keep` is empty.
Cause: from 16 on, Postgres grows a file by more than eight pages with `posix_fallocate`.
crates/preload/src/calls/contents.rs:82 only sets the length. The check that stops a relation's growth while there
is still room for all dirty buffers is made only for a write beyond the end (crates/preload/src/scratch/mod.rs:159
and scratch/eviction.rs:212). So the reserve is never kept, and the dirty buffers can never be written.
`control` loads the same rows with INSERT, which grows the file page by page. PG picks the version.
"""

import os
import sys
from lib.cluster import *

control = "control" in sys.argv
c = Cluster(scratch_limit="256MiB")


def load(url):
    if control:
        return sql(url, "insert into big select repeat('x', 1000) from generate_series(1, 400000)")
    with psycopg.connect(url, autocommit=True) as k, k.cursor().copy("copy big from stdin") as copy:
        for _ in range(400):
            copy.write(("x" * 1000 + "\n") * 1000)


def case(name):
    c.cli("tenant", "create", name, "--postgres", os.environ.get("PG", 18))
    url, failures = c.url(name + "/main"), []
    if name == "read":
        sql(
            url,
            "create table logged as select i, repeat('x', 1000) p from generate_series(1, 90000) i",
            "create index on logged(i)",
        )
        c.cli("compute", "stop", name + "/main")
    sql(url, "create unlogged table keep as select generate_series(1, 1000) i", "create unlogged table big(p text)")
    ok, error, _ = attempt(load, url)
    say(name, "the load:", error)
    if ok or "No space left" not in error:
        sys.exit(2)
    if name == "read":
        for _ in range(5):
            ok, result, _ = attempt(
                sql,
                url,
                "set enable_seqscan = off",
                "set enable_bitmapscan = off",
                "select count(p) from logged where i > 0",
            )
            if not ok:
                say(name, "a read of a logged table:", result)
                failures.append(result)
            time.sleep(1)
    else:
        time.sleep(4)
        say(name, attempt(c.cli, "compute", "stop", name + "/main")[1])
    rows = sql(url, "select count(*) from keep")[0][0]
    say(name, "rows in keep:", rows)
    sql(url, "drop table big")
    return rows != 1000 or bool(failures)


bad = [name for name in ("read", "stop") if case(name)]
verdict(bad, f"a COPY that was too large took other statements or other tables' rows with it: {bad}")
