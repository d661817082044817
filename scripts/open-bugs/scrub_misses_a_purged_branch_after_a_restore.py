"""After `silt catalog restore`, a scrub reports the manifests of a branch that was purged since the snapshot.

Control: the branch is not purged.
"""

from lib.disasters import *

c, _ = with_one_row(catalog_snapshot_interval="1s")
sql(c.fork("t/pr"), "insert into t values (2)")
c.cli("compute", "stop", "t/pr")
c.cli("branch", "upload", "t/pr")
home, snapshots = c.home("t/pr"), c.dir + "/objects/catalog-snapshots"
time.sleep(4)
copy(snapshots, c.dir + "/earlier")
if not CONTROL:
    c.cli("branch", "delete", "t/pr", "--purge")
    until(lambda: not glob.glob(home + "/*/manifests/*")) or unreached("the branch is not freed")
c.cli("down")
shutil.rmtree(snapshots)
copy(c.dir + "/earlier", snapshots)
os.remove(c.dir + "/controller-1/catalog.redb")
say(c.cli("catalog", "restore", "--accept-loss"))
c.cli("up", "--detach")
scrub = until(lambda: c.api("POST", "/tenants/t/scrub", {})) or unreached("the scrub does not end")
verdict(scrub["problems"], f"the scrub reports {scrub['problems']}")
