"""VACUUM repairs a stale visibility map, and the next stop undoes that: deleted rows come back in index-only scans.

Steps: the source has map bits that its pages do not. Here it is a stock server that was restored from an
incremental backup, which gives such bits before 17.11. Import it. Run VACUUM (DISABLE_PAGE_SKIPPING), the usual
repair, and see that the index agrees with a scan. Delete more rows. Stop the compute cleanly, and count again.
Stock Postgres runs the same. The vacuum leaves the index alone, as it does by itself when few rows are dead: a page
that it goes on to mark all-visible is logged, and so is mended.
Expected: the repair lasts, as on stock Postgres. Got: an index-only scan counts the rows that were deleted after
the repair.
Cause: Postgres clears such bits without a record (`lazy_scan_prune`), so storage keeps them. A later DELETE says
that it clears them only if the page has its own flag (crates/postgres/src/redo/heap/rows.rs:170). A clean stop
saves no map of a logged table (crates/preload/src/files/leftovers.rs:38). `control` restores a plain backup, whose
map is right. It needs PG=17, at 17.10 or before.
"""

import sys
from lib.cluster import *
from lib.writes import Stock, tool

source = Stock("summarize_wal=on", "autovacuum=off")


def backup(name, *a):
    return tool("pg_basebackup", "-d", source.url, "-D", f"{source.top}/{name}", "-c", "fast", "-N", *a)


sql(
    source.url,
    "create table t (id int primary key, n int) with (autovacuum_enabled = off)",
    "insert into t select i, 0 from generate_series(1, 50000) i",
    "vacuum t",
)
backup("full")
sql(source.url, "delete from t where id % 100 = 0")
backup("later", *[] if "control" in sys.argv else ["-i", source.top + "/full/backup_manifest"])
source.stop()
shutil.rmtree(source.dir)
tool(
    "pg_combinebackup",
    "-N",
    *[source.top + "/full"] * ("control" not in sys.argv),
    source.top + "/later",
    "-o",
    source.dir,
)
source.start()
source.stop()
c = Cluster()
c.cli("tenant", "import", "shop", "--from", source.dir)
url = c.url("shop/main")
source.start()


def counts(url):
    by_index = ["set enable_seqscan = off", "set enable_bitmapscan = off"]
    assert "Index Only" in str(sql(url, *by_index, "explain select count(id) from t"))
    return (
        sql(url, *by_index, "select count(id) from t")[0][0],
        sql(url, "set enable_indexscan = off", "set enable_bitmapscan = off", "select count(id) from t")[0][0],
    )


def work(name, url, restart):
    before = counts(url)
    sql(url, "vacuum (disable_page_skipping, index_cleanup off) t")
    repaired = counts(url)
    sql(url, "delete from t where id % 2 = 1")
    deleted = counts(url)
    restart()
    after = counts(url)
    say(
        name,
        "by index and by scan: at first",
        before,
        "repaired",
        repaired,
        "after a delete",
        deleted,
        "after a restart",
        after,
    )
    assert len(set(repaired)) == len(set(deleted)) == 1
    return after


stock = work("stock Postgres", source.url, lambda: (source.stop(), source.start()))
assert len(set(stock)) == 1
got = work("Silt", url, lambda: c.do("shop/main", "compute/stop"))
verdict(got != stock, f"an index-only scan counts {got[0]} rows of {got[1]}")
