"""While etcd is full, a fork that fails stops `main`, which then takes no connection until an operator has made room
in etcd.

Steps: `main` has changed an unlogged table, and its clients connect for each request, so it often has no session.
etcd reaches its quota. A login to `main` works. A forks-only token asks for a fork, which fails with "database
space exceeded". Log in again.

Expected: the login works, as it did just before. Got: it fails with "database space exceeded", for as long as etcd
is full.

Cause: `fork_point` in controller/src/branches/past.rs calls `stop_if_unused` while the fork's rows are still being
read. That needs only reads. The fork's commit then fails, and so do the end of the stopped compute's lease and
every wake.

Fix to try: commit something first, such as a note of the stop in the parent's slot, and stop the parent only if
that succeeded.

Control: the table is an ordinary one.
"""

from lib.control_plane import *

etcd = Etcd(1, "--quota-backend-bytes", str(4 << 20))
c = Several(etcd=etcd.url)
url = c.tenant("shop")
ci = c.api("POST", "/tokens", {"tenant": "shop", "forks_only": True})["secret"]
sql(url, f"create {'' if CONTROL else 'unlogged'} table cache as select 1 as n")
while "NOSPACE" not in etcd.ctl("alarm", "list"):
    attempt(etcd.ctl, "put", "filler", input="x" * 500_000)
attempt(one, url, "select n from cache")[0] or unreached("the login fails before the fork")
time.sleep(1)

status, reply = c.ask("POST", "/tenants/shop/branches", {"name": "pr-1"}, token=ci)
say("the fork:", status, reply)
status != 200 or unreached("the fork was made")
is_served = until(lambda: one(url, "select n from cache"), 15, 1)
verdict(not is_served, f"main takes no connection: {attempt(one, url, 'select 1')[1]}")
