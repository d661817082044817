"""Two acceptors are drained, stopped and removed as the runbook says, while one of three controllers is paused. When
it thaws it puts both back in the catalog, no longer drained, and gives them the WAL of the branches that it starts.
`control`: no pause.
"""

from lib.nodes import *

c = Small("--pageservers", 1, "--controllers", 3, "--acceptors", 5, etcd=etcd())
sql(c.tenant("t"), "create table t()")
forks = [c.fork(f"t/f{i}") for i in range(4)]
third = json.loads(c.cli("status", "--json"))["url"].split(",")[2].removeprefix("http://")
time.sleep(3)
two = ["acceptor-4", "acceptor-5"]
if not CONTROL:
    c.pause("controller-3")
for n in two:
    c.cli("node", "drain", n)
    c.cli("node", "stop", n)
    until(lambda: c.cli("node", "remove", n)) or unreached("not removed")
time.sleep(2)
if set(two) & set(states(c)):
    unreached("they are still listed")
first, c.base = c.base, third
if not CONTROL:
    c.resume("controller-3")
say(
    "started:",
    each(lambda i: (time.sleep(0.3 * i), attempt(c.do, f"t/f{i}", "compute/start", timeout=20))[1][0], range(4)),
)
c.base = first
time.sleep(15)
back = {n: s for n, s in states(c).items() if n in two}
failed = [r[1] for r in each(lambda f: attempt(sql, f, "insert into t default values", timeout=15), forks) if not r[0]]
say(failed[:1])
say(c.cli("rescue"))
say(c.cli("upgrade", "wait", "--timeout", "3s", check=False))
verdict(back or failed, f"removed acceptors are back: {back}; {len(failed)} of 4 branches take no connection")
