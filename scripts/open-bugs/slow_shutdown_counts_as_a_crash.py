"""A shutdown that takes Postgres over 3 s, or over a minute with unlogged tables, is a crash, and nobody is told.

Steps:
1. A branch has a sequence at 5. One statement computes for about 12 s without looking for signals. The host is
stopped in order, and started.
2. Another branch has 1,000 unlogged rows, and goes idle. Its checkpointer is paused until 66 s after the idle
timeout.
Expected: the next value is 6, and the rows are there. Or the stop's command, or the next login, reports the loss.
Got: the next value is 34, and the table is empty. The command succeeds, and the login says nothing.
Cause: `PATIENCE` and `PATIENCE_FOR_UNLOGGED` (crates/compute/src/stop.rs:29-30). After them the compute is killed.
Control: no such statement, and no pause.
"""

from lib.faults import *

IDLE = 8
c = Small(idle_timeout=f"{IDLE}s")
a = c.tenant("t", version(15))
b = c.fork("t/b")
lost = []

busy = session(a)
busy.execute("CREATE SEQUENCE s")
busy.execute("SELECT nextval('s') FROM generate_series(1, 5)")
if not CONTROL:
    background(busy.execute, deaf_statement(a, 12))
    time.sleep(1)
code, printed = c.run("node", "stop", "compute-1")
say("the host's stop:", code, printed)
c.start("compute-1")
value = one(a, "SELECT nextval('s')")
say("the next value is", value)
if value != 6 and not code and not re.search("sequence|crash|clean", printed):
    lost.append(f"the sequence went from 5 to {value}")

with session(b) as last:
    last.execute("CREATE UNLOGGED TABLE jobs AS SELECT generate_series(1, 1000) id")
    checkpointer = pid_of(c, "t/b", "checkpointer")
    if not CONTROL:
        hold(c, checkpointer)
if not CONTROL:
    time.sleep(IDLE + 66)
    release(c, checkpointer)
until(lambda: not title(checkpointer), 60) or unreached("the idle compute does not stop")
ok, result, _ = attempt(session, b)
if not ok and not CONTROL and "unlogged" in result:
    say(result)
elif not ok:
    unreached(result)
else:
    notices = []
    result.add_notice_handler(lambda it: notices.append(it.message_primary))
    rows = result.execute("SELECT count(*) FROM jobs").fetchone()[0]
    say("unlogged rows:", rows, *notices)
    if rows != 1000 and "unlogged" not in str(notices):
        lost.append(f"an idle stop left {rows} of 1000 unlogged rows")
verdict(lost, "; ".join(lost))
