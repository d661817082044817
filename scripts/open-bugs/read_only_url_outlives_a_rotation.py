"""After a rotation, an old read-only URL still works on a host that no controller reaches.

Steps: a session is open on a read-only URL. The network splits: the controller on one side, the gateway and the
host on the other. Six seconds later the password is rotated. Five seconds after that, use the session, and the URL.
Needs root.
Expected: both fail. Or the rotation fails, or warns that it could not reach the host.
Got: the rotation succeeds. The session reads on, and the old URL opens a new one.
Cause: a read-only compute asks no acceptor (crates/compute/src/wal/role.rs:92), and the gateway goes by the login
that it remembers.
Control: no split.
"""

from lib.faults import *

own_network()
c = Small()
links = Links(c, "controller-1", "compute-1", "gateway-1")
url = until(lambda: c.tenant("t"), 20)
sql(url, "CREATE TABLE t AS SELECT 'secret' AS word")
old = c.url("t/main", c.lsn("t/main"))
reader = session(old)
reader.execute("TABLE t")
if not CONTROL:
    links.cut(*[pair for far in ("compute-1", "gateway-1") for pair in ((far, "controller-1"), ("controller-1", far))])
time.sleep(6)
code, printed = c.run("branch", "rotate-password", "t/main")
say("the rotation:", code, re.sub(r"postgres\S+", "URL", printed))
if not CONTROL and (code or "compute-1" in printed):
    verdict(False, "")
if code:
    unreached("the rotation failed")
time.sleep(5)
tries = {
    "the open session": attempt(lambda: reader.execute("TABLE t").fetchall()),
    "a new session": attempt(sql, old, "TABLE t"),
}
for name, result in tries.items():
    say(name + ":", result[1])
verdict(
    any(it[0] for it in tries.values()),
    "the old password still reads, in " + " and ".join(name for name, it in tries.items() if it[0]),
)
