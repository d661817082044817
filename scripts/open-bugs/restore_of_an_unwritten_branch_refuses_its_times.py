"""After a restore of a branch that has not been written yet, times that it still has are refused.

Steps: commit a row, note a time T, delete main and undelete it, restore main to T, and ask for T again. `control`
connects to main once before the restore.
Expected: T means the row's commit, as it did a moment earlier. The restore left no commit behind.
Got: "T is not in the branch's present history", for good. So is every time from the commit to the restore.
Cause: only the timeline that was left can tell that no commit followed
(crates/controller/src/history/times.rs:105). An unwritten one ends where it starts, so both new branches are forks
of its parent, nothing pins it, and it is reclaimed. times.rs:117 then finds no row, and that counts as left behind.
"""

import datetime
import sys
from lib.cluster import *

c = Cluster(spare_computes=1)
url = c.tenant("t")
sql(url, "create table t as select 1 as n")
time.sleep(0.5)
T = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.5)
c.cli("branch", "unprotect", "t/main")
c.cli("branch", "delete", "t/main")
c.cli("branch", "undelete", "t/main")
if "control" in sys.argv:
    sql(url, "select 1")


def read():
    return sql(c.url("t/main", T), "select n from t")


assert read() == [(1,)]
c.do("t/main", "restore", {"at": T})
time.sleep(5)
ok, answer, _ = attempt(read)
say("after the restore:", answer)
assert ok or "410" in answer or "400" in answer
verdict(answer != [(1,)], "the moment that main was restored to is refused")
