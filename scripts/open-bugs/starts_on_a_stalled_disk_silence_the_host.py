"""While a host's disk stalls, a few starts make the whole host silent.

Steps: the host has a file system of its own, and four cores. Tenant a's `main` commits twenty times a second. The
file system is frozen for 6 s, and sixteen runs of tenant b begin meanwhile. The control has the same stall with no
runs. All settings are defaults.
Expected: b's runs wait or fail. a's session goes on, as it does in the control.
Got: the host answers no ping and sends no heartbeat, so the gateway cuts every session on it. Most of the runs fail
too, and name the command `silt node declare-off`.
Cause: crates/compute/src/postmaster/launcher.rs:113 makes the scratch's directory and file on a thread of the async
runtime, for each start and each spare. There is one such thread for each core. Once all wait in mkdir, nothing else
of the host runs. Needs root, for the loop device.
It runs alone.
"""

import os
import sys
from lib.cluster import *

control = "control" in sys.argv
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
c = Cluster(before=lambda c: loopfs(c, "compute-1", 4000))
session = psycopg.connect(c.tenant("a"), autocommit=True)
session.execute("create table t as select 0 n")
sql(c.tenant("b"), "create table t(n int)")

ended, waits, done = [], [], threading.Event()


def commit():
    while not done.wait(0.05):
        ok, answer, took = attempt(session.execute, "update t set n = n + 1")
        waits.append(took)
        if not ok:
            return ended.append(answer)


runs = []


def run():
    runs.append(
        attempt(c.cli, "run", "b/main", "--", "/usr/lib/postgresql/15/bin/psql", "-XAtc", "select count(*) from t")
    )


def start(f):
    thread = threading.Thread(target=f, daemon=True)
    thread.start()
    return thread


def threads_in_mkdir():
    calls = [
        attempt(lambda: open(path).read().split()[0])[1]
        for path in glob.glob(f"/proc/{c.pid('compute-1')}/task/*/syscall")
    ]
    return calls.count("83")


committer = start(commit)
time.sleep(3)
assert not ended, ended
freeze(c, "compute-1")
thaw_at = time.time() + 6
threads = [(time.sleep(0.05), start(run))[1] for _ in range(0 if control else 16)]
time.sleep(3)
say("threads of the host that wait in mkdir:", threads_in_mkdir())
time.sleep(max(0, thaw_at - time.time()))
freeze(c, "compute-1", False)
for thread in threads:
    thread.join()
time.sleep(2)
done.set()
committer.join()
say(f"{sum(not ok for ok, *_ in runs)} of {len(runs)} runs failed")
say("a's session:", ended[0][:90] if ended else f"went on; its slowest commit took {max(waits)} s")
verdict(ended, "another tenant's starts on a stalled disk cut off a main that did not need the disk")
