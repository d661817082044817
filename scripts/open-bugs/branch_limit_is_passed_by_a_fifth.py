"""One controller lets a tenant pass its limit on branches by over a fifth.

Steps: the limit is 1,000. A forks-only token makes 5 forks. A tenant's token makes forks until it is refused. Then
the forks-only token goes on. All requests are sent one after another, to the only controller.
Expected: the forks-only token is refused at once, since the tenant has 1,000 branches.
Got: it makes 221 more. At the default limit that is over 2,000.
Control: the forks-only token makes no fork at first.
Cause: crates/controller/src/branches/quota.rs:51 keeps an account for each limit, so the two kinds of token have
one each. Each may add a quarter of the room that it once found, and sees nothing of the other's forks.
"""

from lib.access import *

c = Cluster()
c.tenant("shop")
c.cli("tenant", "update", "shop", "--branches-max", "1000")
ci, owner = token(c, "shop", "--forks-only"), token(c, "shop")


def fork(secret, most=2000):
    for made in range(most):
        status, reply = ask(c, secret, "POST", "/tenants/shop/branches", {"name": uuid.uuid4().hex})
        if status != 200:
            assert reply["code"] == "conflict", reply
            return made
    return most


first = 0 if CONTROL else fork(ci, 5)
by_owner = fork(owner)
late = fork(ci)
total = len(json.loads(c.cli("--json", "branch", "list", "shop"))["branches"])
say(f"forks-only made {first}, the tenant's token {by_owner}, and forks-only then {late}; {total} branches")
verdict(total > 1020, f"{total} branches under a limit of 1000")
