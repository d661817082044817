"""A branch that is deleted during its upload stays resident for four days, and its shard may never finish
"downloading".

Steps: make a fork, write, begin its upload, and purge it up to 60 ms later. Repeat that for 40 s. Then only main is
left; run `silt tenant warm t`. The control lets each upload end before the purge.
Expected: the shard is "resident" and has main's size, and the command returns at once.
Got: the shard has several times that size, all of it pinned on the disk, and is "downloading". The command fails
after 120 s.
Cause: the reclaim takes the timeline out of the shard (pageserver/src/open_timelines.rs:172), and the upload that
is under way then puts it back (layers/src/timeline/owner.rs:142, layers/src/residency/mod.rs:171). Nothing takes it
out again, not even the catalog's answer that it was deleted. Its old layers are gone from the disk and from object
storage.
"""

from lib.layers import *

c = Cluster("--pageservers", "1", spare_computes=0)
c.tenant("t")
sql(c.url("t/main"), "create table a as select 1 a")
c.do("t/main", "compute/stop")
c.do("t/main", "upload")


def shard():
    return c.api("GET", "/tenants/t/residency")["copies"][0]


before = until(lambda: shard()["state"] == "resident" and shard())
assert before
end, forks = time.time() + 40, 0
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
say(forks, "forks were purged;", c.api("GET", "/tenants/t/storage"))
say("before:", before)
say("now:", shard())
ok, said, seconds = attempt(c.cli, "tenant", "warm", "t")
say(f"warm, after {seconds} s:", "done" if ok else "failed")
verdict(
    not ok or shard()["state"] != "resident" or shard()["bytes"] > before["bytes"] + (1 << 20),
    "purged branches are still part of the resident shard",
)
