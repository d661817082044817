"""Through a gateway on another machine, a slow reader loses the end of a finished result if its session times out
meanwhile.

Steps: a role has `idle_session_timeout = 2s`. It copies 15 MB out and reads it steadily at 200 kB a second, as
`psql -c 'copy … to stdout' | slow-program` does. The last megabytes fit in the sockets, so Postgres is idle, and
ends the session.
Control: the same through the gateway beside the host. Stock Postgres passes too. Needs root.
Expected: all 15,000 rows, and then Postgres's FATAL. Got: the connection ends in mid-result, with no message.
Cause: crates/wire/src/transport/lanes.rs:196 and :208. Each relay gives up 10 s after its server has closed, even
while the client is still taking bytes, and the host resets its connection, which drops what the gateway had not
read.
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
sql(url, "alter role app set idle_session_timeout = '2s'")
session = Wire(
    {"control": url}.get("".join(sys.argv[1:])) or (stock() if sys.argv[1:] == ["stock"] else through(url, FAR, PORT))
)
session.send(query("copy (select repeat('x', 1000) from generate_series(1, 15000)) to stdout"))
rows = 0
try:
    while (kind := session.read()[0]) not in b"ZE":
        rows += kind == b"d"
        time.sleep(0.005)
except (EOFError, OSError) as error:
    say(repr(error))
say(rows, "rows of 15000")
assert rows
verdict(rows < 15000, "a result that Postgres had sent whole was cut off")
