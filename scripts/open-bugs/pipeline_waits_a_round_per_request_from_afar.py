"""Through a gateway on another machine, each request of a pipeline waits for a quorum round of its own.

Steps: a cluster in one network namespace, and a further gateway in another. A new session sends 20 requests at
once, each with its Sync. The host's own count of quorum rounds is read before and after. The best of 10 counts.
Control: the same through the gateway beside the host. Needs root.
Expected: 1 round. Got: 20 rounds, one after the other.
Cause: for a relayed session the host writes the startup packet to the socket (crates/compute/src/host/attach.rs:42)
and leaves `startup_packet` empty (crates/compute/src/session/mod.rs:143). So crates/preload/src/session/mod.rs:164
feeds that packet, which has no type byte, to `Requests::follow`. It reads a length of 256 times the true one, and
from then on seeks message bounds at the wrong places. No request is counted, so no reply is held.
"""

import sys
from lib.machines import *

there = two_machines()
from lib.cluster import *
from lib.wire import *

c = Cluster("--tls", "--address", NEAR)
c.cli("tenant", "create", "shop")
url = c.cli("url", "shop/main")
far_gateway(c, there)
session = Wire(url if sys.argv[1:] == ["control"] else through(url, FAR, PORT))
session.ask("select 1")


def rounds():
    return json.loads(c.cli("compute", "show", "shop/main", "--json"))["timing"]["quorum_rounds"]["count"]


counts = []
for _ in range(10):
    before = rounds()
    session.send((extended("select 1") + SYNC) * 20)
    assert sum(kind == b"D" for kind, _ in session.until_ready(20)) == 20
    counts.append(rounds() - before)
say("rounds for 20 pipelined requests:", counts)
verdict(min(counts) > 10, "each request of a pipeline waits for its own round")
