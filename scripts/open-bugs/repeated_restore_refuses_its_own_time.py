"""A branch that is restored to the same time again and again refuses that time from the 66th restore on.

Steps: seed a branch and note a time T. Then, as a suite does after each test: write, restore to T, purge the
keeper. `control` does so 60 times instead of 70.
Expected: each restore succeeds. The branch has all commits up to T, and T is a minute old.
Got: the 66th fails with "T is not in the branch's present history", and so does every later restore, fork or read
of T.
Cause: beyond 64 eras the two oldest are merged, and the result forgets the timeline that was left
(crates/controller/src/rows/era.rs:190). Only that timeline can say that no commit came before T
(history/times.rs:106). No document names this limit; limits.md allows 2,000 restores.
"""

from lib.branches import *

c = Small()
c.tenant("t")
url = c.fork("t/suite")
sql(url, "create table t as select 0 as n")
T = moment()
for n in range(1, 61 if CONTROL else 71):
    sql(url, f"insert into t values ({n})")
    ok, answer, _ = attempt(c.do, "t/suite", "restore", {"at": T, "keep_as": "old"})
    if not ok:
        say(f"restore {n}:", answer)
        if not answer.startswith(("400", "410")):
            unreached("another failure")
        verdict(True, f"restore {n} to the same time is refused")
    c.cli("branch", "delete", "t/old", "--purge")
assert sql(url, "select n from t") == [(0,)]
verdict(False, "")
