"""A fork fences a writer whose host has been paused for far less than 8 s, if the acceptors were replaced meanwhile.
One host, so nothing else deposes the writer. `control` leaves out the fork. MOVE=2 replaces only two acceptors.
SYNC=1 makes no asynchronous commit.
"""

from lib.faults import *

N = int(os.environ.get("MOVE", 3))
c = Small("--acceptors", 3 + N)
A = [f"acceptor-{n}" for n in range(1, 4 + N)]


def node(verb, ns):
    return each(lambda n: c.api("POST", f"/nodes/{n}/{verb}", {}), ns)


old, new = A[:N], A[3:]
node("drain", new)
time.sleep(9)
reached = 0
for i in range(4):
    t = f"t{i}"
    url = c.tenant(t)
    s = session(url)
    s.execute("create table t(n int); create unlogged table u as select 1 n")
    time.sleep(1)
    node("resume", new)
    if not os.environ.get("SYNC"):
        s.execute("set synchronous_commit=off")
    s.execute("insert into t values (1)")
    c.pause("compute-1")
    t0 = time.time()
    node("drain", old)
    each(lambda n: c.cli("node", "drain", n), old)
    moved = time.time() - t0
    fork = time.sleep(2.5) if CONTROL else attempt(c.fork, t + "/f")
    c.resume("compute-1")
    paused = time.time() - t0
    time.sleep(1)
    alive = attempt(lambda: s.execute("insert into t values (2)").rowcount)
    rows = until(lambda: sql(url, "select (select count(*) from t where n=1), (select count(*) from u)"))
    say(
        f"moved in {moved:.1f} s, paused {paused:.1f} s; fork",
        fork and (fork[0] or fork[1]),
        "; session",
        alive,
        "; async row, unlogged row:",
        rows,
    )
    if paused < 7:
        reached += 1
        if not alive[0]:
            verdict(True, f"the writer was fenced after a pause of {paused:.1f} s")
    s.close()
    c.cli("compute", "stop", t + "/main", check=False)
    old, new = new, old
if not reached:
    unreached("too slow")
verdict(False, "")
