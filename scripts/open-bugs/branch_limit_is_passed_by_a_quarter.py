"""With one controller and one request at a time, a tenant passes its limit on branches by over a fifth.

Steps: set a limit of 400. A forks-only token makes one fork. The tenant's own token forks until it is refused. Then
the forks-only token forks until it is refused. `control` leaves out that token's first fork.
Expected: about 400 branches, and the forks-only token adds none above 360.
Got: 489. At the default limit the excess is over 2,200. Each further controller can add as much again.
Cause: crates/controller/src/branches/quota.rs:51 keeps one account for each limit, so the two kinds of token have
one each. An account is granted a quarter of the room that it once saw (line 56). That never expires, whatever
others add meanwhile.
"""

from lib.branches import *

LIMIT = 400
c = Small()
c.tenant("t")
c.cli("tenant", "update", "t", "--branches-max", LIMIT)
own, ci = (c.cli("token", "create", "--tenant", "t", *more).split()[0] for more in ([], ["--forks-only"]))


def fork(token):
    return c.ask("POST", "/tenants/t/branches", {"name": uuid.uuid4().hex}, token=token)


def fill(token):
    for made in range(2 * LIMIT):
        status, reply = fork(token)
        if status != 200:
            assert status == 409 and "limit" in reply["message"], reply
            return made


if not CONTROL:
    assert fork(ci)[0] == 200
say("the tenant's token made", fill(own), "and then the forks-only token", fill(ci))
count = len(c.api("GET", "/tenants/t/branches?limit=1000")["items"])
say(count, "branches")
verdict(count > LIMIT + 10, f"{count} branches with a limit of {LIMIT}")
