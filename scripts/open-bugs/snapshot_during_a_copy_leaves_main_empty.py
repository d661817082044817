"""The catalog's last snapshot falls while a tenant is copied over SQL. After a restore, its `main` is an empty
database.

Expected: `main`, or a `main-recovered-*`, has the copy. Control: the last snapshot comes before the copy begins.
"""

from lib.catalog import *

c = Small("--pageservers", 1, catalog_snapshot_interval="12s")
source = c.tenant("source")
write(c, "source/main", 1)


def snapshots():
    return set(glob.glob(c.dir + "/objects/catalog-snapshots/*"))


def next_snapshot():
    before = snapshots()
    c.fork(f"source/change-{len(before)}")
    until(lambda: snapshots() - before, 50) or unreached("no snapshot")
    time.sleep(0.5)
    return snapshots()


last = next_snapshot()
time.sleep(0 if CONTROL else 8)
load = spawn([SILT, "tenant", "import", "shop", "--logical", "--from", source], c.dir + "/import.log", env=c.env)
end = time.time() + 40
met = set()
while len(met) < 3:  # `main`, a first empty branch, and the one that is loaded.
    ok, found, _ = attempt(names, c, "shop")
    met.update(found if ok else [])
    time.time() < end or unreached("no load")
    time.sleep(0.005)
if not CONTROL:
    load.send_signal(signal.SIGSTOP)  # Stands in for a copy that takes minutes.
    last = next_snapshot()
    load.send_signal(signal.SIGCONT)
load.wait() == 0 or unreached(open(c.dir + "/import.log").read())
url = c.url("shop/main")
c.fork("shop/pr")
write(c, "shop/pr", 2)
if "write" in sys.argv:
    write(c, "shop/main", 3)
snapshots() <= last or unreached("a later snapshot")
lose_catalog(c)
until(lambda: rows(c.url("shop/pr")), 30) or unreached("the fork does not come back")
seen = {b: attempt(rows, c.url("shop/" + b))[1] for b in names(c, "shop") if not b.startswith("import")}
say(seen, "| a loss is named:", "branch.lose" in c.cli("audit"))
show(c, "branch", "list", "shop")
for b in names(c, "shop"):
    if b.startswith("import"):
        say("a fork of", b, attempt(lambda: rows(c.fork("shop/by-hand", b))))
show(c, "branch", "reset", "shop/pr")
say("the fork after a reset:", attempt(rows, c.url("shop/pr")))
verdict(not any(b.startswith("main") and it[:1] == [1] for b, it in seen.items()), f"main gives: {seen.get('main')}")
