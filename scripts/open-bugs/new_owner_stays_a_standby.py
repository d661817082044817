"""A shard that has moved counts as a standby copy on its new owner. So it loses its place on the disk, unreported.

Steps: two page servers with --disk-cache 100MiB. The tenant `small` (26 MiB) has a session open. Drain its owner,
so that the shard moves to the other server. Go on writing, and load the tenant `large` (64 MiB) there. Both do not
fit. The control runs `silt tenant warm small` after the move, as a new start of its compute would.
Expected: `large` gives way, and `silt status` names the server.
Got: `small` gives way, though it is awake, smaller and owned here. `silt status` says nothing, and the figure
`shards_without_room` is 0, so the controller would not move the shard either. It lasts until the tenant's next
start.
Cause: a move prepares the new owner with `mirror`, which marks the shard as a standby (layers/src/store.rs:157).
Only a start takes the mark off; reads and uploads do not (layers/src/residency/mod.rs:168-170). Standbys lose to
all others (residency/admission.rs:32), and are not counted as lacking room (residency/mod.rs:241). A failover to a
standby is the same.
"""

from lib.layers import *

c = Cluster("--pageservers", "2", spare_computes=0, disk_cache="100MiB")


def load(t, rows):
    s = psycopg.connect(c.tenant(t), autocommit=True)
    s.execute(f"create table a as select g, {noise('g')} p from generate_series(1, {rows}) g")
    c.do(t + "/main", "upload")
    return s


def owner(t):
    return next(x for x in c.api("GET", f"/tenants/{t}/residency")["copies"] if x["is_owner"])


session = load("small", 20000)
old = owner("small")["node"]
c.cli("node", "drain", old)
assert until(lambda: owner("small")["node"] != old and owner("small")["state"] == "resident")
if CONTROL:
    c.cli("tenant", "warm", "small")
session.execute("insert into a values (0)")
c.do("small/main", "upload")
load("large", 60000).close()
assert until(lambda: "no_room" in (owner("small")["state"], owner("large")["state"]), 30), "both fit"
is_named = until(lambda: "has no room" in c.cli("status"), 15)
small, large = owner("small"), owner("large")
say(small)
say(large)
say("figure:", c.refresh()[small["node"]]["load"]["shards_without_room"], "; named by `silt status`:", bool(is_named))
verdict(small["state"] == "no_room" or not is_named, "the owner treats its shard as a standby copy")
