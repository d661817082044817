"""A frozen host is replaced and thaws. Each restart of the controller can then move the name, which ends the host's
sessions. `control` kills the old host instead of thawing it.
"""

from lib.nodes import *

c = Small("--pageservers", 1, "--compute-hosts", 1)
url = c.tenant("t")
name = c.do("t/main", "compute/start")["host"]
old = c.nodes[name]["address"]
c.pause(name)
until(lambda: states(c)[name] == "down")
serve(c, "compute", name, "successor")
until(lambda: states(c)[name] == "up") or unreached("the successor does not join")
time.sleep(3)
c.kill(name) if CONTROL else c.resume(name)
time.sleep(3)
cut = 0
for i in range(4):
    s = psycopg.connect(url, autocommit=True)
    c.cli("node", "stop", "controller-1")
    time.sleep(random.random())
    c.start("controller-1")
    time.sleep(5)
    r = attempt(lambda: s.execute("select").rowcount)
    say(
        "holder:",
        ["old" if n["address"] == old else "new" for n in c.api("GET", "/nodes")["nodes"] if n["name"] == name],
        r,
    )
    cut += not r[0]
verdict(cut, f"{cut} of 4 restarts of the controller ended the sessions")
