"""The past of a purged branch can still be read, through a fork of its child, if it was ever restored or undeleted.

Steps: a branch holds a secret, deletes it, and gets a child. Restore the branch to its head, and purge it and its
keeper. Fork the child, and read that fork at the time of the secret. `control` leaves out the restore.
Expected: a refusal, as the child itself gets.
Got: the secret. It stays readable for the whole history window, also for a forks-only token.
Cause: a purge drops the history of only the branch's latest timeline (crates/controller/src/branches/change.rs:342,
branches/undelete.rs:157). The child is kept out by a check of its own parent's name (branches/past.rs:80), which
its fork passes.
"""

from lib.branches import *

c = Small()
c.tenant("t")
url = c.fork("t/p")
sql(url, "create table t as select 'secret' as v")
T = moment()
sql(url, "update t set v = 'masked'", "vacuum full t")
c.fork("t/child", "p")
if not CONTROL:
    c.cli("branch", "restore", "t/p", "--at", c.lsn("t/p"), "--keep-as", "kept")
    c.cli("branch", "delete", "t/kept", "--purge")
c.cli("branch", "delete", "t/p", "--purge")
c.do("t/child", "cleanup")
token = c.cli("token", "create", "--tenant", "t", "--forks-only").split()[0]


def fork(**body):
    return c.ask("POST", "/tenants/t/branches", body, token=token)


status, reply = fork(name="a", at=T, **{"from": "child"})
say("the child at T:", status, reply.get("message"))
assert status == 410
assert fork(name="b", **{"from": "child"})[0] == 200
status, reply = fork(name="c", at=T, **{"from": "b"})
assert status in (200, 410)
got = sql(reply["url"], "select v from t") if status == 200 else reply["message"]
say("a fork of the child at T:", got)
verdict(got == [("secret",)], "a purged branch's past was read")
