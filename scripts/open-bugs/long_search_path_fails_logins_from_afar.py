"""On Postgres 18, a role with a search path of over 10,000 bytes cannot log in through a gateway on another machine.

Steps: give `app` a search path of 420 schemas, and log in through a gateway in another network namespace.
Control: through the gateway beside the host. Needs root.
Expected: a session. Got: "FATAL: malformed message".
Cause: Postgres 18 reports `search_path` at each login. crates/gateway/src/backend.rs:32 reads Postgres's greeting
with `Message::read`, which has the limit of a client's startup packet (crates/gateway/src/messages.rs:8).
"""

import sys
from lib.machines import *

there = two_machines()
from lib.cluster import *

c = Cluster("--tls", "--address", NEAR)
c.cli("tenant", "create", "shop", "--postgres", "18")
url = c.cli("url", "shop/main")
far_gateway(c, there)
sql(
    through(url, FAR, PORT),
    "alter role app set search_path = " + ", ".join(f"customer_schema_{n:08}" for n in range(420)),
)
ok, outcome, _ = attempt(sql, url if sys.argv[1:] == ["control"] else through(url, FAR, PORT), "select 1")
say(outcome)
assert ok or "malformed" in outcome
verdict(not ok, "the gateway refuses Postgres's own greeting")
