"""`silt compute stop` reports success although the unlogged tables were not saved.

Steps: each of three branches has 1,000 unlogged rows, and a stop that takes a while: its checkpointer is paused.
1. A clean stop is under way when somebody else asks for `--kill`.
2. Postgres dies during a clean stop. The request is repeated under its key, as after a lost reply.
3. The host dies during a clean stop. The answer is 503, so the request is repeated once the host is back.
Expected: the last answer in each case is a failure that names the loss, as the first answer of step 2 is.
Got: all three succeed, and the tables are empty.
Cause: 1. crates/compute/src/host/mod.rs:217 records a loss only if the save ends by itself. 2. The receipt does not
hold the loss (crates/controller/src/http/computes.rs:64). 3. A compute that is gone, or whose host is down, counts
as stopped cleanly (crates/controller/src/computes.rs:134).
Control: the checkpointer goes on after two seconds, and nothing is killed.
"""

from lib.faults import *

c = Small()
c.tenant("t")
silent = []
for case in "kill", "repeat", "host":
    tb = "t/" + case
    url = c.fork(tb)
    sql(url, "CREATE UNLOGGED TABLE jobs AS SELECT generate_series(1, 1000) id")
    postmaster, checkpointer = c.compute(tb)["pid"], pid_of(c, tb, "checkpointer")
    hold(c, checkpointer)

    def stop():
        return c.do(tb, "compute/stop", {"kill": False}, key=f"stop-{case}-0123456789")

    stopping = background(stop)
    time.sleep(2)
    if CONTROL:
        release(c, checkpointer)
    elif case == "kill":
        c.cli("compute", "stop", tb, "--kill", check=False)
    elif case == "repeat":
        os.kill(postmaster, signal.SIGKILL)
    else:
        c.kill("compute-1")
    ok, answer, _ = stopping()
    release(c, checkpointer)
    if case == "repeat":
        say("repeat, the first answer:", answer)
        ok, answer, _ = attempt(stop)
    if case == "host" and not CONTROL:
        c.start("compute-1")
        time.sleep(2)
        ok, answer, _ = attempt(stop)
    rows = (until(lambda: sql(url, "SELECT count(*) FROM jobs")) or unreached("the branch does not start"))[0][0]
    say(f"{case}: the stop gave {'success' if ok else answer}; {rows} rows")
    if ok and rows != 1000:
        silent.append(case)
verdict(silent, "a clean stop reported success, and the table is empty: " + ", ".join(silent))
