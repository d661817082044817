"""The controller dies as a rescue ends, and finishes it after its restart. A fork of the rescued branch is written and
uploaded. A restore of the catalog drops that fork.

Expected: some branch has the fork's commit. Control: the rescue is not interrupted. `cli`: the command is killed
instead.
"""

from lib.catalog import *
from lib.disasters import lose_two_disks

c = cluster()
url = c.tenant("t")
write(c, "t/main", 1)
last_snapshot(c)
sql(url, "create table load(n int)")
old = c.timeline("t/main")


def load():
    with psycopg.connect(url, autocommit=True) as s:
        while True:
            s.execute("insert into load values (1)")


for _ in range(2):
    threading.Thread(target=attempt, args=(load,), daemon=True).start()
time.sleep(2)
for n in "compute-1", "acceptor-1", "acceptor-2":
    os.kill(c.pid(n), signal.SIGKILL)
lose_two_disks(c)
"has the WAL from" in c.cli("rescue") or unreached("the survivor has no tail")
log = open(c.dir + "/logs/controller-1.log")
log.read()
rescue = spawn([SILT, "rescue", "--accept-loss"], c.dir + "/rescue.log", env=c.env)
while "gave up the later WAL" not in log.read():
    rescue.poll() is None or unreached(open(c.dir + "/rescue.log").read())
    time.sleep(0.0002)
if "cli" in sys.argv:
    rescue.kill()
elif not CONTROL:
    os.kill(c.pid("controller-1"), signal.SIGKILL)
    rescue.kill()  # It ran on the same machine.
    c.kill("controller-1")
    c.start("controller-1")
rescue.wait()
until(lambda: c.timeline("t/main") != old, 40) or unreached("the branch does not move")
show(c, "rescue", "--accept-loss")
heir = c.timeline("t/main")


def recorded():
    return bool(glob.glob(f"{c.dir}/objects/first-members/*/{heir}"))


c.fork("t/f")
write(c, "t/f", 2)
c.do("t/f", "upload")
say("the heir has a record:", until(recorded, int(os.environ.get("WAIT", 10))))
lose_catalog(c)
for _ in range(3):
    show(c, "rescue", "--accept-loss")
    time.sleep(2)
seen = {b: until(lambda: rows(c.url("t/" + b)), 20) for b in names(c, "t")}
say(seen)
verdict([1, 2] not in seen.values(), "the fork's uploaded commit is on no branch")
