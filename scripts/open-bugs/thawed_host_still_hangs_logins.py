"""A replaced host thaws and is left running. Three controllers restart in turn, and logins hang. `control` kills the
old host.
"""

from lib.nodes import *

c = Small("--pageservers", 1, "--compute-hosts", 1, "--controllers", 3, etcd=etcd(1))
url, name = c.tenant("t"), "compute-1"
sql(url, "select")
c.pause(name)
until(lambda: states(c)[name] == "down")
serve(c, "compute", name, "successor")
until(lambda: states(c)[name] == "up") or unreached("the successor does not join")
time.sleep(3)
c.kill(name) if CONTROL else c.resume(name)
time.sleep(2)
for i in (1, 2, 3) * 3:
    c.cli("node", "stop", f"controller-{i}")
    c.start(f"controller-{i}")
    t = time.time()
    while time.time() - t < 5:
        r = attempt(sql, url, "select", timeout=65)
        if not r[0] or r[2] > 15:
            say(r, "next:", attempt(sql, url, "select", timeout=4), states(c))
            verdict(True, "logins hang")
        time.sleep(0.2)
verdict(False, "")
