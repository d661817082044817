"""`silt rescue` shows no time for a last commit that only the shard's former page server has.

Control: the shard does not move.
"""

from lib.disasters import *

SERVERS = ["pageserver-1", "pageserver-2"]
c = Small()
url = c.tenant("t")
sql(url, "create table t as select 1 n")
c.cli("branch", "upload", "t/main")
other, owner = sorted(SERVERS, key=lambda name: "claimed a shard" in c.log(name))
c.kill("acceptor-3")
sql(url, "insert into t values (2)")
rows(c.url("t/main", c.lsn("t/main"))) == [1, 2] or unreached("no page server has the commit")
lose_two_disks(c)
c.kill(other)
c.start(other)
if not CONTROL:
    c.pause(owner)
    until(lambda: states(c)[owner] == "down") or unreached("the owner stays up")
    c.cli("rescue")
    c.resume(owner)
    until(lambda: states(c)[owner] == "up") or unreached("the owner stays down")
is_dated = until(lambda: re.search(r"t/main.*\d\d:\d\d", c.cli("rescue")), 15)
rescue(c)
rows(url) == [1, 2] or unreached("the rescue has lost the commit")
verdict(not is_dated, "the last kept commit had no time")
