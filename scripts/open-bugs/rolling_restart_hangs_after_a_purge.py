"""After a branch was purged during its upload, page servers cannot be restarted one by one.

Steps: two page servers. Purge forks up to 60 ms after their upload begins, for 25 s. Stop the shard's owner in
order, use main, and start that server again. Then drain the other. The control lets each upload end before the
purge.
Expected: the shard moves back within seconds. It has 7 MiB, and nothing is damaged.
Got: the drain stands still, with the next owner "downloading". The controller logs "has stopped downloading" after
a minute, and begins again. In one run the next owner's list was dropped after 55 s, and the drain then ended.
Cause: the first server still lists the purged branches (see deleted_branch_stays_resident.py), saves that list, and
can never fetch their layers. A move waits until the next owner has all that it lists for the shard, whether the
present owner has those branches or not (controller/src/cluster/residency.rs:152-162).
"""

from lib.layers import *

c = Cluster(spare_computes=0)
c.tenant("t")
sql(c.url("t/main"), "create table a as select 1 a")
c.do("t/main", "compute/stop")
c.do("t/main", "upload")


def owner():
    return next(x for x in c.api("GET", "/tenants/t/residency")["copies"] if x["is_owner"])["node"]


end, forks = time.time() + 25, 0
while time.time() < end:
    forks += 1
    b = f"t/pr-{forks}"
    url = c.fork(b)
    sql(url, "create table b as select generate_series(1, 1000) g")
    c.do(b, "upload")
    sql(url, "insert into b select generate_series(1, 100000)")
    c.do(b, "compute/stop")
    upload = threading.Thread(target=attempt, args=(c.do, b, "upload"))
    upload.start()
    upload.join(None if CONTROL else random.uniform(0, 0.06))
    c.api("DELETE", c.b(b) + "?purge=true")
    upload.join()
time.sleep(15)
first = owner()
c.cli("node", "stop", first)
assert until(lambda: owner() != first)
second = owner()
assert until(lambda: sql(c.url("t/main"), "select * from a"))
c.start(first)
assert until(lambda: c.refresh()[first]["state"] == "up")
time.sleep(6)
ok, said, seconds = attempt(c.cli, "node", "drain", second, timeout=45)
copies = c.api("GET", "/tenants/t/residency")["copies"]
say(f"after {seconds} s: {said[-150:]}")
say(copies)
verdict(
    owner() == second and any(it["state"] == "downloading" for it in copies),
    "the drain waits for layers of purged branches",
)
