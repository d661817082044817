"""A time up to 5 s ahead is accepted and means "now", so a fork at T lacks commits that were saved by T.

Steps: fork main at T, four seconds from now. Commit a row on main at once. After T, read main at T, and read the
fork. `control` makes the fork after T.
Expected: both have the same rows, or the fork is refused, as it is for a time 6 s ahead.
Got: the fork succeeds, says that its `moment` is T, and lacks the row that main has at T.
Cause: crates/controller/src/history/times.rs:25 allows 5 s for a caller's clock, and does not wait for them. No
document says so.
"""

from lib.branches import *

c = Small()
url = c.tenant("t")
sql(url, "create table t as select 1 as n")
began = time.time()
T = stamp(4)


def fork():
    return c.ask("POST", "/tenants/t/branches", {"name": "f", "at": T})


def commit():
    sql(url, "insert into t values (2)")
    if time.time() > began + 3.5:
        unreached("the commit came too late")


if not CONTROL:
    answers = []
    asking = threading.Thread(target=lambda: answers.append(fork()))
    asking.start()
    asking.join(1.5)
commit()
time.sleep(5)
status, reply = fork() if CONTROL else (asking.join(), answers[0])[1]
if status == 400:
    verdict(False, "")
forked, past = (sql(it, "select n from t order by n") for it in (reply["url"], c.url("t/main", T)))
say("T is", T, "and the fork's moment", reply["moment"])
say("the fork:", forked, "main at T:", past)
verdict(forked != past, "the fork at T differs from main at T")
