"""After a page server is killed, a shard stays "downloading" for days, and `silt tenant warm` fails.

Steps: upload the fork t/pr six times, so that its layers are merged, and stop it. Kill the page server within ten
seconds of the merge, and start it again. Run `silt tenant warm t`, which is for main. The control waits 11 s before
the kill.
Expected: main is on the disk, so the command returns at once, and the shard is "resident".
Got: it waits for 120 s and fails with "the download has stalled". That lasts until t/pr is next used, or for four
days.
Cause: the saved list of resident layers is up to 10 s old, and names layers that the merge has since deleted. A
restart takes it as it is (layers/src/residency/saved.rs:58-68). The download takes "not found" for damage and never
reads the manifest again (layers/src/residency/download.rs:64-68), and the state counts all of the shard's branches
(layers/src/residency/mod.rs:221-230). An old disk, or a standby whose download a merge overtakes, leaves such a
list too.
"""

from lib.layers import *

c = Cluster("--pageservers", "1", spare_computes=0)
c.tenant("t")
sql(c.url("t/main"), "create table a as select 1 a")
fork = c.fork("t/pr")


def write(n):
    sql(fork, f"create table b{n} as select generate_series(1, 1000)")
    c.do("t/pr", "upload")


for n in range(5):
    write(n)


def layers():
    return set(glob.glob(c.home("t/pr") + "/*/layers/*"))


def saved():
    return [os.stat(p).st_mtime_ns for p in glob.glob(c.dir + "/pageserver-1/cache/resident/*")]


last = saved()
until(lambda: saved() != last, 11)
listed = layers()
write(5)
assert until(lambda: not listed & layers(), 10), "no merge"
c.do("t/pr", "compute/stop")
if CONTROL:
    time.sleep(11)
c.kill("pageserver-1")
c.start("pageserver-1")
assert until(lambda: sql(c.url("t/main"), "select * from a"))
ok, said, seconds = attempt(c.cli, "tenant", "warm", "t")
(copy,) = c.api("GET", "/tenants/t/residency")["copies"]
say(f"after {seconds} s: {said[-100:]}")
say(copy)
say(c.cli("scrub", "t"))
verdict(
    not ok or copy["state"] != "resident",
    "nothing is damaged or left to download, yet the shard never becomes resident",
)
