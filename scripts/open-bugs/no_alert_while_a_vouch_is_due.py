"""One acceptor loses its disk while another's machine crashes. The branch waits for a vouch, and no alert fires.
`control` leaves the two stopped.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create table t as select 1")
p = Prometheus(c)
two = ["acceptor-1", "acceptor-2"]
c.kill(*two)
c.wipe(two[0])
for f in glob.glob("/dev/shm/silt" + re.sub(r"[^A-Za-z0-9]", "-", os.path.realpath(f"{c.dir}/{two[1]}")) + ".*"):
    os.remove(f)
if not CONTROL:
    c.start(*two)
fired = until(p.firing, 170)
ok, answer, _ = attempt(sql, url, "insert into t values (2)")
say(answer)
say(c.cli("rescue", check=False))
say("alerts:", p.alerts())
say(c.cli("status", check=False))
if ok:
    unreached("the branch commits")
verdict(not fired, "the branch has refused commits for 170 s, and no alert fires")
