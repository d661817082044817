"""An acceptor is removed before a cold backup, and rejoins after it. Beside it, the restored ones give up their disks.

The catalog has once accepted a loss, so the removal does not retire the disk. Control: it never has.
"""

from lib.disasters import *

PARTS = ["controller-1", "objects", "acceptor-1", "acceptor-2", "acceptor-3"]
c, url = with_one_row("--acceptors", 4)
if not CONTROL:
    c.cli("down")
    copy(c.dir + "/controller-1/catalog.redb", c.dir + "/catalog.old")
    c.cli("up", "--detach")
    c.cli("token", "create", "--tenant", "t")
    c.cli("down")
    copy(c.dir + "/catalog.old", c.dir + "/controller-1/catalog.redb")
    said = c.cli("up", "--detach", check=False) + c.log("controller-1")
    c.cli("down", check=False)
    editions = re.findall(r"lost-catalog-edition (\d+)", said) or unreached("the old catalog is not refused")
    c.env["SILT_LOST_CATALOG_EDITION"] = editions[-1]
    c.cli("up", "--detach")
c.cli("node", "drain", "acceptor-4")
c.cli("node", "stop", "acceptor-4")
until(lambda: c.run("node", "remove", "acceptor-4").returncode == 0) or unreached("it is not removed")
c.cli("down")
backup = scratch("backup")
for part in PARTS:
    copy(f"{c.dir}/{part}", backup)

c.cli("up", "--detach", "--acceptors", 4)
c.cli("node", "drain", "acceptor-1")
sql(url, "insert into t values (2)")
c.cli("down")
for part in PARTS:
    shutil.rmtree(f"{c.dir}/{part}")
    copy(f"{backup}/{part}", c.dir)
c.cli("up", "--detach", check=False)
time.sleep(5)
gave_up = [part for part in PARTS if os.path.exists(f"{c.dir}/{part}/given-up")]
found = attempt(rows, url)[1]
gave_up or found == [1] or unreached(found)
verdict(gave_up, f"{gave_up} gave up their restored disks, and the branch gives: {found}")
