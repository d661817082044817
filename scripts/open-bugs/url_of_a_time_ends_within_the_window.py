"""The read-only URL of a time stops working when the last commit before it leaves the window, though the time is well
within. Control: the URL of the head's LSN at that same moment.
"""

from lib.branches import *

WINDOW = 40
c = Small(cleanup_period="1s")
sql(c.tenant("t", history_seconds=WINDOW), "create table s as select 1 i")
sql(c.url("t/main"), "begin", "insert into s values (2)", "rollback")  # Any WAL after the last commit.
c.do("t/main", "compute/stop")
c.do("t/main", "upload")
time.sleep(WINDOW - 5)
began, at = time.time(), c.lsn("t/main") if CONTROL else moment()
url = c.url("t/main", at)
time.sleep(16)
ok, said, _ = attempt(sql, url, "table s")
age = time.time() - began
age < WINDOW or unreached("too slow")
say("a new URL of that moment:", attempt(lambda: sql(c.url("t/main", at), "table s")))
verdict(not ok and "not kept" in said, f"{age:.0f} s into a window of {WINDOW} s: {said}")
