"""A compute host freezes, and is restarted on an empty disk elsewhere, as SiltNodeDown allows. Then the old one thaws.
Both pass for the same node, logins hang though a third host is well, and `silt status` shows all up. `control`
kills the old one.
"""

from lib.nodes import *

c = Small("--pageservers", 1, "--compute-hosts", 2)
url = c.tenant("t")
sql(url, "create table t()")
name = c.do("t/main", "compute/start")["host"]
c.pause(name)
until(lambda: states(c)[name] == "down")
serve(c, "compute", name, "successor")
until(lambda: states(c)[name] == "up") or unreached("the successor does not join")
time.sleep(6)
sql(url, "table t")
if CONTROL:
    c.kill(name)
failed = []
for round in range(6):
    # The one whose heartbeat came last has the name, so a short pause shifts that order.
    if not CONTROL:
        c.pause(name)
        time.sleep(random.uniform(0.5, 1))
        c.resume(name)
    time.sleep(3)
    urls = [url] + [c.fork(f"t/f{round}-{i}") for i in range(3)]
    results = each(lambda it: attempt(sql, it, "table t", timeout=25), urls)
    say(results)
    failed = [r for r in results if not r[0] or r[2] > 9]
    if failed:
        break
say(states(c))
verdict(failed, f"{len(failed)} of 4 logins hang or fail")
