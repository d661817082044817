"""A restore, and a delete that can be undone, kill an idle compute. The state that they promise to keep loses its
unlogged rows.

Steps: fill an unlogged table on `main`, and disconnect. Restore `main` to an earlier position, and read the branch
that keeps the present. Do the same with a delete and an undelete of a fork that was protected. There is no fault
and no session.
Expected: the rows are there, as they are if the branch is asleep, or if the whole tenant is deleted and undeleted.
Or the command says that they are lost.
Got: the table is empty, and nothing says so. The rows are in no branch. So the outcome hangs on whether the branch
was used in the last five minutes.
Cause: crates/controller/src/branches/change.rs:139-144. Where the old state lives on, `seal_and_move` saves
asynchronous commits and then kills the compute, with no clean stop.
Control: `silt compute stop` comes first.
"""

import sys
from lib.cluster import *

c = Cluster()
c.tenant("shop")
c.fork("shop/staging")
c.do("shop/staging", "protect")
c.do("shop/staging", "unprotect")


def fill(branch):
    sql(c.url(branch), "create table logged ()")
    at = c.lsn(branch)
    sql(c.url(branch), "create unlogged table u as select generate_series(1, 1000)")
    time.sleep(1)
    if sys.argv[1:] == ["control"]:
        c.cli("compute", "stop", branch)
    return at


def lost(what, said, branch):
    ((rows,),) = sql(c.url(branch), "select count(*) from u")
    say(f"{what}: {rows} of 1000 rows; it said {said.splitlines()[:1]}")
    return rows != 1000 and "unlogged" not in said


said = c.cli("branch", "restore", "shop/main", "--at", fill("shop/main"), "--keep-as", "before")
restore = lost("the state that a restore keeps", said, "shop/before")
fill("shop/staging")
said = c.cli("branch", "delete", "shop/staging") + "\n" + c.cli("branch", "undelete", "shop/staging")
verdict(lost("an undeleted branch", said, "shop/staging") or restore, "unlogged rows are gone without a word")
