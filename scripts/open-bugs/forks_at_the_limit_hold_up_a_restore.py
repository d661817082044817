"""Once CI has reached a tenant's limit on branches, each of its forks is refused only after a count of all 9,000
branches, one count at a time. A burst of runs thus holds up every fork and restore of that tenant, the operator's
restore of `main` too.

Steps: on etcd, a forks-only token makes forks until it is refused, at the default limit. It then asks for 400 more
at once. A second later the operator restores `main`.

Expected: the refusals and the restore come at once. Got: the refusals trickle out, and the restore waits behind all
of them.

Cause: `BranchQuota::grant` in controller/src/branches/quota.rs. At the limit `allowed` is no more than `estimate`,
so each call counts, and holds the tenant's lock while it does. No caller uses a count that began after its own
arrival. `restore` waits for that lock even for an operator, whose answer it then ignores.

Fix to try: let the callers that waited for the lock share the count that began after they came, and let no operator
wait.

Control: the limit is raised first, so that the 400 forks are made.
"""

from lib.control_plane import *

etcd = Etcd(1)
c = Several(etcd=etcd.url)
url = c.tenant("t")
sql(url, "create table orders as select 1 as id")
good = c.lsn("t/main")
sql(url, "drop table orders")
ci = c.api("POST", "/tokens", {"tenant": "t", "forks_only": True})["secret"]


def fork(seconds=200):
    return c.ask("POST", "/tenants/t/branches", {"name": uuid.uuid4().hex}, token=ci, timeout=seconds)[0]


def fill(_):
    while fork() != 409:
        pass


each(fill, range(64))
say(etcd.tables()["branch"], "branches")
if CONTROL:
    c.cli("tenant", "update", "t", "--branches-max", 20_000)
burst = [background(fork) for _ in range(400)]
time.sleep(1)
ok, result, seconds = attempt(c.do, "t/main", "restore", {"at": good}, timeout=200)
say(f"the restore {'ended' if ok else result} after {seconds} s")
outcomes = [it() for it in burst]
say(
    "the burst:",
    dict(collections.Counter(it[1] for it in outcomes)),
    "the last after",
    max(it[2] for it in outcomes),
    "s",
)
verdict(not ok or seconds > 15, f"the operator's restore of main took {seconds} s")
