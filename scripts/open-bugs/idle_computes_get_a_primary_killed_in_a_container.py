"""A compute host with a memory limit, as in a container, never finds itself short of memory.

Steps: the host runs in a control group of 2 GiB, on a machine with more. One `main` has a session that asks twice a
second, and an unlogged row. Thirty other tenants each connect once, write 20 MB and leave, a second apart. All
settings are defaults. The control has no limit.
Expected: the idle computes give way. The session goes on, and the row stays.
Got: no idle compute stops. The kernel kills the largest process, which is the busy `main`'s. Its session ends, and
its unlogged table is empty. In some runs it kills each start instead.
Cause: crates/compute/src/memory.rs:16 reads only /proc/meminfo, which shows the whole machine. So
host/admission.rs:109 sees no shortage, and postmaster/spares.rs:129 grows the spares too. Needs root, and a memory
control group in which it may make a child.
It runs alone.
"""

import sys
from lib.cluster import *
from lib.memory import MemoryGroup

control = "control" in sys.argv
group = MemoryGroup(None if control else 2 << 30)
c = Cluster()
c.cli("node", "stop", "compute-1")
subprocess.run([SILT, "node", "start", "compute-1"], env=c.env, check=True, capture_output=True, preexec_fn=group.join)
c.refresh()

FILL = "create table t as select g, repeat('x', 1000) p from generate_series(1, %d) g"
url = c.tenant("busy")
session = psycopg.connect(url, autocommit=True)
session.execute(FILL % 100000)
session.execute("create unlogged table kept as select 1")
ended, done = [], threading.Event()


def ask():
    while not done.wait(0.5):
        ok, answer, _ = attempt(lambda: session.execute("select count(*) from t").fetchall())
        if not ok or answer != [(100000,)]:
            return ended.append(answer)


asker = threading.Thread(target=ask, daemon=True)
asker.start()

left_at, killed = [], 0
for i in range(34):
    ok, answer, _ = attempt(sql, c.tenant(f"t{i}"), FILL % 20000, "select count(*) from t")
    if not ok:
        say(f"t{i}:", answer)
        killed += "SIGKILL" in answer
    left_at.append(time.time())
    if ended:
        break
    time.sleep(1)
done.set()
asker.join()
log = c.log("compute-1")
say(
    f"{len(left_at)} tenants have come, and {sum(time.time() - at > 10 for at in left_at)} have been idle for over"
    " 10 s;",
    f"{log.count('it was idle')} gave way",
)
for line in log.splitlines():
    if "discarded" in line:
        say(line[28:230])
rows = sql(url, "select count(*) from kept")[0][0]
say("the busy session:", ended[0][:90] if ended else "went on", "| its unlogged rows:", rows)
verdict(
    ended or rows != 1 or killed,
    "a busy main or a starting compute was killed, while idle computes kept the host's memory",
)
