"""A catalog is restored that has a purged branch, and two acceptors' disks were replaced since its snapshot.
`silt status` then advises a vouch, which no live branch needs.

Control: no disk was replaced.
"""

from lib.disasters import *

c, url = with_one_row(catalog_snapshot_interval="1s")
sql(c.fork("t/pr"), "insert into t values (2)")
c.cli("compute", "stop", "t/pr")
home, snapshots = c.home("t/pr"), c.dir + "/objects/catalog-snapshots"
c.cli("branch", "upload", "t/pr")
time.sleep(4)
copy(snapshots, c.dir + "/earlier")
c.cli("branch", "delete", "t/pr", "--purge")
until(lambda: not glob.glob(home + "/*/manifests/*")) or unreached("the branch is not freed")
for name in [] if CONTROL else TWO:
    c.kill(name)
    c.wipe(name)
    c.start(name)
    time.sleep(15)
    sql(url, "insert into t values (3)")
c.cli("down")
shutil.rmtree(snapshots)
copy(c.dir + "/earlier", snapshots)
os.remove(c.dir + "/controller-1/catalog.redb")
c.cli("catalog", "restore", "--accept-loss")
c.cli("up", "--detach")
until(lambda: rows(url), 120) or unreached("main does not open: " + c.cli("status", check=False))
time.sleep(30)
status = c.cli("status", check=False)
verdict("vouch" in status, f"the status says: {status}")
