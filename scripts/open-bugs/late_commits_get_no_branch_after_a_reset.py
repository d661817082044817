"""Acceptors return after a rescue with a commit that it gave up, and that gets no branch if the fork was reset since.

Control: the fork is not reset.
"""

from lib.disasters import *

SERVERS, SPARES = ["pageserver-1", "compute-1"], ["acceptor-4", "acceptor-5"]
c, _ = with_one_row()
url = c.fork("t/pr")
sql(url, "insert into t values (2)")
time.sleep(3)
c.cli("up", "--detach", "--acceptors", 5)
for name in SPARES:
    c.cli("node", "stop", name)
c.refresh()
c.kill("acceptor-3")
sql(url, "insert into t values (3)")
c.kill(*SERVERS, *TWO)
c.start(*SERVERS, "acceptor-3", *SPARES)
until(lambda: "t/pr" in c.cli("rescue")) or unreached("the branch is not stranded")
until(lambda: c.cli("rescue", "--accept-loss", "--switched-off", ",".join(TWO))) or unreached("the rescue fails")
until(lambda: rows(url)) == [1, 2] or unreached("the rescue did not give up the commit")
if not CONTROL:
    c.cli("branch", "reset", "t/pr")
c.start(*TWO)


def has_the_commit():
    names = [it["name"] for it in c.api("GET", "/tenants/t/branches")["items"]]
    return any(3 in rows(c.url("t/" + name)) for name in names if name.startswith("late-"))


verdict(not until(has_the_commit), "no branch has the commit")
