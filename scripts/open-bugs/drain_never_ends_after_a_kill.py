"""After one page server was killed, the other can no longer be drained.

Steps: two page servers. Upload the fork t/pr six times, so that its layers are merged, and stop it. Kill the owner
within ten seconds of the merge. Its shard moves, and main is started there. Start the killed server again, and
drain the new owner. The control waits 11 s before the kill.
Expected: the shard moves back within seconds. It has 7 MiB, and nothing is damaged.
Got: the drain does not end. Each minute the controller gives up with "has stopped downloading", and begins again.
The list that holds it up is kept until t/pr is next used there, or for four days.
Cause: a move waits until the next owner has all that it lists for the shard
(controller/src/cluster/residency.rs:152-162), but brings up to date only the branches that the present owner has.
The killed server's saved list names layers of t/pr that the merge deleted (layers/src/residency/saved.rs:58-68),
and a download passes over "not found" (download.rs:64-68).
"""

from lib.layers import *

c = Cluster(spare_computes=0)
c.tenant("t")
sql(c.url("t/main"), "create table a as select 1 a")
c.do("t/main", "compute/stop")


def owner():
    return next(x for x in c.api("GET", "/tenants/t/residency")["copies"] if x["is_owner"])["node"]


first, fork = owner(), c.fork("t/pr")


def write(n):
    sql(fork, f"create table b{n} as select generate_series(1, 1000)")
    c.do("t/pr", "upload")


for n in range(5):
    write(n)


def layers():
    return set(glob.glob(c.home("t/pr") + "/*/layers/*"))


def saved():
    return [os.stat(p).st_mtime_ns for p in glob.glob(f"{c.dir}/{first}/cache/resident/*")]


last = saved()
until(lambda: saved() != last, 11)
listed = layers()
write(5)
assert until(lambda: not listed & layers(), 10), "no merge"
c.do("t/pr", "compute/stop")
c.do("t/pr", "upload")
if CONTROL:
    time.sleep(11)
c.kill(first)
assert until(lambda: owner() != first)
second = owner()
assert until(lambda: sql(c.url("t/main"), "select * from a"))
c.start(first)
assert until(lambda: c.refresh()[first]["state"] == "up")
time.sleep(6)
ok, said, seconds = attempt(c.cli, "node", "drain", second, timeout=150)
say(f"after {seconds} s: {said[-150:]}")
say(c.api("GET", "/tenants/t/residency"))
say(c.cli("scrub", "t"))
say([line[28:] for line in c.log("controller-1").splitlines() if "cannot move" in line])
verdict(owner() == second, "the shard never leaves the draining server")
