"""A branch that has been restored 125 times is stuck for good once it is reset or deleted, and so is its tenant's
purge.

Steps: on a fork, 125 times: write a row, note the LSN, delete all rows, and restore to that LSN. Then reset the
fork, log in to it and delete it. Then purge the tenant, and make another of that name.

Expected: all of it works. Got: the reset fails with "the change is too large for one catalog transaction", after
the fork's WAL has been sealed. From then on every login, and every request about the branch, fails. It cannot be
deleted. The tenant's purge fails too, after it has marked the tenant, whose name is then never free again.

Cause: `seal_and_move` in controller/src/branches/change.rs, and `purge` in branches/undelete.rs, call
`queue_cleanups`, which puts one task for each of the branch's earlier timelines into the commit that moves the
name. A commit takes 128 writes (`TRANSACTION_KEYS_MAX`). The change was recorded by an earlier commit, so everybody
who meets it tries the same commit again.

Fix to try: queue one task that walks the earlier timelines, or put those tasks in batches before the last commit.

Control: 20 restores.
"""

from lib.faults import *

c = Small()
sql(c.tenant("t"), "create table notes (n int)")
url = c.fork("t/dev")
for n in range(20 if CONTROL else 125):
    with session(url) as s:
        s.execute(f"insert into notes values ({n})")
        good = c.lsn("t/dev")
        s.execute("delete from notes")
    c.do("t/dev", "restore", {"at": good, "keep_as": f"mistake-{n}"})
one(url, "select count(*) from notes") == n + 1 or unreached("the restores have lost rows")
say(n + 1, "restores are done")

failures = []


def step(name, f, *a):
    ok, result, _ = attempt(f, *a)
    if not ok and not until(lambda: f(*a) or True, 12, 2):
        failures.append(name)
    say(name + ":", "ok" if ok else result)


step("reset", c.do, "t/dev", "reset")
step("login", one, url, "select count(*) from notes")
step("delete", c.delete, "t/dev")
step("purge the tenant", c.api, "DELETE", "/tenants/t?purge=true")
step("use the tenant's name", c.tenant, "t")
verdict(failures, f"these fail for good: {failures}")
