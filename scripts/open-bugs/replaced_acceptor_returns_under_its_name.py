"""A replaced acceptor that comes back fights its successor for the name, so one more acceptor's stop ends all commits.

Steps: four branches commit all the time, and acceptor-1 freezes. Start its replacement under the same name, at
another address and on an empty disk, and wait until that has taken its place. The old one thaws. Run `silt upgrade
wait`, and stop acceptor-2 in order. Repeat that until a stop meets a branch in the middle of a move. In the control
the old one is killed instead.

Expected: the old process is refused, or is reported. Two sound acceptors are left, so commits go on.
Got: `silt status` shows all as up, and the wait says that a restart is safe. Once acceptor-2 has stopped, commits
fail with "no majority of acceptors", and the computes are discarded, which empties their unlogged tables.

Cause: `Nodes::hear` in controller/src/cluster/nodes.rs gives the name to whichever process sent the last heartbeat,
so its disk and address change four times a second. The healer begins to move each branch to the other disk, and
abandons that, over and over. During such a move a quorum without acceptor-2 needs both disks, and one name leads to
only one of them.

Fix to try: guard acceptors' names as `HostNames` does those of hosts: while the holder is heard, refuse another run
at another address, and show that in `silt status` and `silt upgrade wait`.
"""

from lib.faults import session
from lib.nodes import *

c = Small("--pageservers", 1, down_after="4s")
urls = [c.tenant("shop"), *(c.fork(f"shop/work-{n}") for n in range(3))]
for url in urls:
    sql(url, "create table t (n int)", "create unlogged table u as select 1 n")


def is_safe():
    return c.run("upgrade", "wait", "--timeout", "5s").returncode == 0


def write(url):
    with session(url) as client:
        while not failures:
            client.execute("insert into t select generate_series(1, 100)")
            saved_at[url] = time.time()
            time.sleep(0.04)


failures, saved_at = [], {}
for url in urls:
    threading.Thread(target=lambda url=url: failures.append(attempt(write, url)[1]), daemon=True).start()

c.pause("acceptor-1")
until(lambda: states(c)["acceptor-1"] == "down") or unreached("the pause is not noticed")
serve(c, "acceptor", "acceptor-1", "successor")
until(is_safe) or unreached("the successor does not take over")
c.kill("acceptor-1") if CONTROL else c.resume("acceptor-1")

for _ in range(5 if CONTROL else 15):
    time.sleep(4)
    say("a restart is called", "safe" if until(is_safe, 20) else "unsafe")
    say(set(states(c).values()), [c.log("controller-1").count(it) for it in ("is on another disk", "abandoned")])
    if failures:
        unreached(f"commits fail already: {failures}")
    c.cli("node", "stop", "acceptor-2")
    stopped = time.time() + 1
    until(lambda: failures or min(saved_at.values()) > stopped, 30)
    c.start("acceptor-2")
    if failures:
        break
rows = [until(lambda: sql(url, "select count(*) from u")) for url in urls]
verdict(failures, f"a commit fails: {failures[:1]}; rows in the unlogged tables: {rows}")
