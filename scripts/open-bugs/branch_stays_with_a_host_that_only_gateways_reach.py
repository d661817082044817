"""A branch whose compute has ended on a host that only gateways reach does not wake on another host.

Steps: a branch is awake on compute-1, and compute-2 is free. The link between compute-1 and the controller is cut.
The last session ends, and the compute stops for idleness. Clients then try for 60 s. Needs root.
Expected: the branch wakes on compute-2, with its row.
Got: every login fails. That lasts until `--gone-after`, ten minutes. It wakes once compute-1 is killed.
Cause: a host that a gateway reaches does not count as lost (`has_lost_host`,
crates/controller/src/branches/wake/start.rs:113), and the gateway does not pass on the host's word that the compute
has ended.
Control: no cut.
"""

from lib.faults import *

own_network()
c = Small(idle_timeout="3s")
links = Links(c, "controller-1", "compute-1")
url = until(lambda: c.tenant("t"), 20)
last = session(url)
last.execute("CREATE TABLE t AS SELECT 1 AS n")
postmaster = c.compute("t/main")["pid"]
c.cli("up", "--detach", "--compute-hosts", 2)
c.refresh()
time.sleep(2)
if not CONTROL:
    links.cut(("compute-1", "controller-1"), ("controller-1", "compute-1"))
time.sleep(5)
last.close()
until(lambda: not title(postmaster), 40) or unreached("the compute does not stop")
end, ok = time.time() + 60, False
while not ok and time.time() < end:
    ok, result, seconds = attempt(sql, url, "TABLE t", timeout=20)
    say(f"after {seconds} s:", result)
    time.sleep(1)
if not ok:
    c.kill("compute-1")
    until(lambda: sql(url, "TABLE t")) or unreached("it does not wake without compute-1 either")
verdict(not ok or result != [(1,)], "the branch did not wake for 60 s, beside a free host")
