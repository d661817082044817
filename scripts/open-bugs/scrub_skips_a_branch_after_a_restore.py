"""A branch makes its first upload after the catalog's last snapshot, and one of its layers is lost. The catalog is
restored by the runbook, whose last step is a scrub. That skips the branch and succeeds, though it cannot be read.
`control` keeps the catalog.
"""

from lib.nodes import *

c = Small("--pageservers", 1, catalog_snapshot_interval="1s")
url = c.tenant("t")
sql(url, "select 1")
time.sleep(3)
c.cli("down")
c.env["SILT_CATALOG_SNAPSHOT_INTERVAL"] = "5m"
c.cli("up", "--detach")
if [o for o in objects(c) if "/tenants/" in o and "/layers/" in o]:
    unreached("it has uploaded already")
sql(url, "create table t as select generate_series(1, 100000) n")
c.do("t/main", "compute/stop")
c.do("t/main", "upload")
time.sleep(25)
c.cli("down")
[c.wipe(n) for n in ("pageserver-1", "compute-1")]
layer = max((o for o in objects(c) if "/tenants/" in o and "/layers/" in o), key=os.path.getsize)
os.remove(layer)
if not CONTROL:
    c.wipe("controller-1")
    say(c.cli("catalog", "restore", "--accept-loss"))
c.cli("up", "--detach")
time.sleep(20)
scrub = c.run("scrub", "t")
say(scrub.returncode, scrub.stdout)
ok, answer, _ = attempt(sql, url, "select count(*) from t")
say(answer)
again = c.run("scrub", "t")
say("again:", again.returncode, again.stdout)
if ok:
    unreached("the branch reads")
verdict(scrub.returncode == 0, "scrub calls a tenant sound whose main cannot be read")
