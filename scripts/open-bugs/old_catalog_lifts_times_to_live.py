"""After an old catalog is accepted, its forks never expire.

Control: the cluster is only restarted.
"""

from lib.disasters import *

c, url = with_one_row()
c.fork("t/pr", ttl_seconds=40)
c.cli("down")
copy(c.dir + "/controller-1/catalog.redb", c.dir + "/catalog.old")
c.cli("up", "--detach")
c.tenant("later")
c.cli("down")
if not CONTROL:
    copy(c.dir + "/catalog.old", c.dir + "/controller-1/catalog.redb")
    said = c.cli("up", "--detach", check=False) + c.log("controller-1")
    c.cli("down", check=False)
    editions = re.findall(r"lost-catalog-edition (\d+)", said) or unreached("the old catalog is not refused")
    c.env["SILT_LOST_CATALOG_EDITION"] = editions[-1]
c.cli("up", "--detach")
until(lambda: rows(url)) or unreached("main does not open")


def names():
    return [it["name"] for it in c.api("GET", "/tenants/t/branches")["items"]]


until(lambda: "pr" not in names(), 75)
verdict("pr" in names(), "the fork outlives its time")
