"""After `silt catalog restore`, a read-only URL for uploaded history opens nothing while the witnesses are silent.

Control: the catalog is not lost, and the same nodes start.
"""

from lib.disasters import *

c, url = with_one_row(catalog_snapshot_interval="1s")
until(lambda: c.refresh()["controller-1"]["load"]["catalog_witnesses"]) or unreached("there are no witnesses")
c.cli("compute", "stop", "t/main")
past = c.url("t/main", c.lsn("t/main"))
c.cli("branch", "upload", "t/main")
c.cli("token", "create", "--tenant", "t")
time.sleep(4)
c.kill("controller-1")
c.cli("down")
if not CONTROL:
    os.remove(c.dir + "/controller-1/catalog.redb")
    c.cli("catalog", "restore")
each(lambda name: c.cli("node", "start", name), ["controller-1", "pageserver-1", "compute-1", "gateway-1"])
found = until(lambda: rows(past), 30)
c.cli("up", "--detach")
until(lambda: rows(past)) == [1] or unreached("the URL does not work with the witnesses either")
verdict(not found, "the login waited until the witnesses were back")
