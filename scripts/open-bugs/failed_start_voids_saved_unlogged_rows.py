"""A start that fails before it admits a session voids the unlogged rows that a clean stop had saved.

Steps: 1,000 unlogged rows are saved by `silt compute stop`. The waiting spare Postgres is paused, so that the next
start stands still. A client connects, and two seconds later the host is killed. It is started again.
Expected: 1,000 rows, since no session could have changed them.
Got: the table is empty, with no error.
Cause: crates/compute/src/compute.rs:166 appends the start's checkpoint, which voids what was saved, before Postgres
is ready.
Control: the host is killed in the same way, but no client has connected.
"""

from lib.faults import *

c = Small()
url = c.tenant("t", version(15))
sql(url, "CREATE UNLOGGED TABLE jobs AS SELECT generate_series(1, 1000) id")
c.cli("compute", "stop", "t/main")
# After a second start, the spare has this branch's settings.
if one(url, "SELECT count(*) FROM jobs") != 1000:
    unreached("the stop saved nothing")
c.cli("compute", "stop", "t/main")
time.sleep(3)
spares = [pid for pid in descendants(c.pid("compute-1")) if re.match(r"\S*postgres\b", title(pid))] or unreached(
    "there is no spare"
)
for pid in spares:
    hold(c, pid)
client = None if CONTROL else background(session, url)
time.sleep(2)
if client and client(0)[0]:
    unreached("the start did not wait for the spare")
c.kill("compute-1")
for pid in spares:
    release(c, pid)
c.start("compute-1")
rows = (until(lambda: sql(url, "SELECT count(*) FROM jobs")) or unreached("the branch does not start"))[0][0]
verdict(rows != 1000, f"{rows} of 1000 saved rows are left")
