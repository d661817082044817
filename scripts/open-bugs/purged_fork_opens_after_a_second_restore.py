"""A fork that a lost catalog has purged can be forked without its last commit, once it was purged again while in doubt
and the same snapshot is restored a second time. Needs libfaketime.

Steps: acceptor-1 misses a commit and the purge. The others' tombstones expire. After the first restore acceptor-3 is
down, so the fork is in doubt, and it is purged again. Then the snapshot is restored once more.

Cause: `WalSearch::log` in controller/src/rollback/unwritten.rs allows a seal while a timeline is in doubt. That seal
copies the laggard's log to the blank member, and a majority that has a log makes `fate` say that it is kept.

Control: it is not purged again.
"""

from lib.disasters import *

c, url = with_one_row(catalog_snapshot_interval="1s")
fork = c.fork("t/pr")
sql(fork, "insert into t values (2)")
c.kill("acceptor-1")
sql(fork, "insert into t values (3)")
c.cli("compute", "stop", "t/pr")
time.sleep(4)
save_snapshots(c)
c.cli("branch", "delete", "t/pr", "--purge")
time.sleep(6)
expire_tombstones(c, "acceptor-2", "acceptor-3")

restore_saved_snapshot(c)
for name in ["controller-1", *TWO, "pageserver-1", "compute-1", "gateway-1"]:
    c.cli("node", "start", name)
until(lambda: rows(url), 120) or unreached("main does not open")
if not CONTROL:
    c.cli("branch", "delete", "t/pr", "--purge")
time.sleep(3)

restore_saved_snapshot(c)
c.cli("up", "--detach")
until(lambda: rows(url), 120) or unreached("main does not open")
shown = until(lambda: rows(c.fork("t/copy", "pr")), 10)
verdict(shown, f"the purged fork had the rows [1, 2, 3], and a fork of its head has {shown}")
