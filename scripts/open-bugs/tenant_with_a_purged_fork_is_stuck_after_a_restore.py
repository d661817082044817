"""A restored catalog has a fork that was purged since its snapshot. The deletion of that fork's tenant then fails
halfway, again and again. All its branches are shut, it cannot be undeleted, and only a purge ends that.

Cause: `depose_if` in controller/src/branches/stops.rs asks each branch's log for its head, and a purged one has none.

Fix to try: pass over a timeline whose row says `was_purged`.

Control: the fork is not purged.
"""

from lib.disasters import *

c, url = with_one_row(catalog_snapshot_interval="1s")
sql(c.fork("t/pr"), "insert into t values (2)")
c.cli("compute", "stop", "t/pr")
time.sleep(4)
save_snapshots(c)
if not CONTROL:
    c.cli("branch", "delete", "t/pr", "--purge")
time.sleep(3)
restore_saved_snapshot(c)
c.cli("up", "--detach")
until(lambda: rows(url), 120) or unreached("main does not open")
deletion = attempt(c.cli, "tenant", "delete", "t")
is_back = until(lambda: c.cli("tenant", "undelete", "t"), 30)
verdict(not is_back, f"the tenant cannot be undeleted. Its deletion gave {deletion}, and main {attempt(rows, url)}")
