"""A fork is first written after a snapshot of the catalog, and then purged. If that snapshot is restored once the
acceptors' tombstones have expired, the fork opens without its commits. Needs libfaketime.

Cause: the restored row has no members, and neither the acceptors nor object storage keep a trace of the timeline. So
`settle` in controller/src/rollback/wal_search.rs takes it for one that never had a writer.

Control: the tombstones have not expired.
"""

from lib.disasters import *

c, url = with_one_row(catalog_snapshot_interval="1s")
fork = c.fork("t/pr")
time.sleep(4)
save_snapshots(c)
sql(fork, "insert into t values (2)")
home = c.home("t/pr")
c.cli("branch", "upload", "t/pr")
c.cli("branch", "delete", "t/pr", "--purge")
until(lambda: not glob.glob(home + "/*/manifests/*")) or unreached("the branch is not freed")
if not CONTROL:
    expire_tombstones(c, *TWO, "acceptor-3")

restore_saved_snapshot(c)
c.cli("up", "--detach")
until(lambda: rows(url), 120) or unreached("main does not open")
shown = until(lambda: rows(fork), 10)
verdict(shown, f"the purged fork had the rows [1, 2], and opens with {shown}")
