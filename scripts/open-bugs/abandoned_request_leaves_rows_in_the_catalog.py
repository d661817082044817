"""A client that hangs up while its change is being committed leaves up to five `commit-trace/` rows in the catalog for
as long as that controller runs. A raise that covers over 100 commits lists that whole table, so the leak slows
every later burst.

Steps: 300 clients ask for a fork one after the other, and hang up a few milliseconds later. 300 ordinary forks
follow, each of whose commits deletes spent traces.

Expected: a handful of traces are left. Got: hundreds.

Cause: `Rows::commit` in controller/src/rows/store.rs is dropped between `Traces::add_to` and `Traces::note`, so the
new trace is never spent, and the four that it was to delete are forgotten if the commit was not sent.
`delete_old_traces` in rollback/guard/raising.rs spares all traces of a controller that still runs.

Fix to try: a guard that notes the outcome as unknown when it is dropped.

Control: the first clients wait for their answers.
"""

from lib.control_plane import *

etcd = Etcd(1)
c = Several(etcd=further(etcd.url, 0.01))
c.tenant("t")


def fork(timeout=60):
    return c.ask("POST", "/tenants/t/branches", {"name": uuid.uuid4().hex}, timeout=timeout)[0]


for _ in range(300):
    fork() if CONTROL else fork(random.uniform(0.005, 0.03))
time.sleep(2)
for _ in range(300):
    fork() == 200 or unreached("a fork has failed")
time.sleep(5)
left = etcd.tables()["commit-trace"]
verdict(left > 20, f"{left} traces are left")
