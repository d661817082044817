"""`silt upgrade wait` calls a restart safe while object storage is down, and the next page server's restart then fails
all runs.

Steps: object storage stops during an upgrade, and `silt status` shows that. Runs still work. Run `silt upgrade
wait`, restart the shard's page server with SIGTERM, and try a run. The control leaves object storage up.

Expected: the wait fails and names object storage, or the run works.
Got: "It is safe to restart one node." The drain lasts for all of `--drain-timeout`, and then no run starts until
object storage is back. The command goes on saying "safe" for the second page server. It says so for the first
controller too, which then serves nothing.

Cause: `obstacle` in controller/src/migrations/readiness.rs goes by a node's verdict, and a fault that all nodes
share gives none.

Fix to try: count the symptoms that `silt status` prints as `storage_faults` as obstacles, those of the catalog too.
"""

import select

from lib.faults import *

store = S3()
c = Small(object_store=S3.URL, drain_timeout="10s", read_timeout="10s")
sql(c.tenant("shop"), "create table t as select generate_series(1, 100000) n")
c.cli("branch", "upload", "shop/main")
c.cli("tenant", "warm", "shop")
owner = next(it["node"] for it in c.api("GET", "/tenants/shop/residency")["copies"] if it["is_owner"])


def run():
    return attempt(c.cli, "run", "shop/main", "--", "psql", "-Atc", "select count(*) from t", timeout=40)


run()[0] or unreached("no run works")
time.sleep(5)
if not CONTROL:
    store.stop()
    until(lambda: "object storage fails" in c.cli("status")) or unreached("the outage is not noticed")
run()[0] or unreached("no run works before the restart")

code, said = c.run("upgrade", "wait", "--timeout", "10s")
say(said)
if code:
    verdict(False, "") if not CONTROL else unreached("the cluster is not ready")
process = os.pidfd_open(c.pid(owner))
signal.pidfd_send_signal(process, signal.SIGTERM)
select.select([process], [], [], 40)[0] or unreached("the page server does not stop")
c.start(owner)
works, outcome, seconds = run()
say("the next wait:", c.run("upgrade", "wait", "--timeout", "10s")[1])
if not CONTROL:
    store.start()
verdict(not works, f"after a restart that was called safe, a run fails in {seconds} s: {outcome[-200:]}")
