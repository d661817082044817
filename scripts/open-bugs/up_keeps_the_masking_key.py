"""`silt up` stores the masking key in the cluster's directory, and gives it to every node.

Steps: export SILT_MASKING_KEY, as docs/production-copy.md does. In that shell, run `silt down` and `silt up`. Then,
from a shell without the key, do the same again.
Expected: the key is nowhere in the cluster.
Got: it is in `cluster.toml` for good, next to the hashes that it reverses, and in the environment of all eight
nodes, also after the second restart. A copy of the cluster's directory is now enough to unmask the data.
Control: the key is not exported.
Cause: crates/silt/src/local/plan.rs:131 takes every `SILT_*` variable for a setting of the nodes, but for the four
at :15. Nodes also inherit the whole environment (local/process.rs:101).
"""

from lib.access import *

KEY = "key-" + uuid.uuid4().hex
c = Cluster()
c.cli("down")
if not CONTROL:
    c.env["SILT_MASKING_KEY"] = KEY
c.cli("up", "--detach")


def holders():
    nodes = [n for n in c.refresh() if KEY.encode() in open(f"/proc/{c.pid(n)}/environ", "rb").read()]
    return ["cluster.toml"] * (KEY in open(c.dir + "/cluster.toml").read()) + nodes


at_first = holders()
say("with the key exported:", at_first)
c.env.pop("SILT_MASKING_KEY", None)
c.cli("down")
c.cli("up", "--detach")
say("after a restart from another shell:", later := holders())
verdict(at_first or later, "the cluster holds the masking key")
