"""One layer that object storage has lost keeps a page server from ever being drained, and nothing says why.

Steps: upload a branch, delete one of its layers from object storage, and run `silt node drain` on the shard's
owner. The control deletes nothing.

Expected: the drain ends, or fails and names the tenant and the layer.
Got: the command waits for ever, and `silt status` shows only "draining". Once a minute the controller gives up with
"pageserver-2 has stopped downloading", which blames a sound server, and begins again. By the code, a SIGTERM takes
the same path, and so holds a restart for the whole `--drain-timeout`.

Cause: `unless_lost` in layers/src/residency/download.rs passes over the layer, but its bytes still count as kept
and not on disk. So `ShardResidency::is_downloading` stays true, and `Residency::copy_to` in
controller/src/cluster/residency.rs waits for that.

Fix to try: report the bytes that cannot be fetched. Let a stop hand such a shard over, and let an operator's drain
fail with the layer's name, since the old owner's cache may have the only copy.
"""

from lib.faults import *

c = Small("--pageservers", 2)
url = c.tenant("shop")
sql(url, "create table t as select g n, md5(g::text) p from generate_series(1, 100000) g")
c.cli("branch", "upload", "shop/main")
c.cli("tenant", "warm", "shop")
owner = next(it["node"] for it in c.api("GET", "/tenants/shop/residency")["copies"] if it["is_owner"])
layer = max(glob.glob(c.home("shop/main") + "/*/layers/*"), key=os.path.getsize)
if not CONTROL:
    os.remove(layer)
    "is missing" in c.run("scrub")[1] or unreached("the layer is not needed")
ended, outcome, seconds = attempt(c.run, "node", "drain", owner, timeout=80)
say(outcome, *(line for line in c.log("controller-1").splitlines() if "WARN" in line))
verdict(not ended, f"the drain has neither ended nor failed after {seconds} s")
