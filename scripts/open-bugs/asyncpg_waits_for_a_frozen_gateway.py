"""asyncpg does not get past a frozen gateway, though its URL names another.

Steps: two gateways. Fetch asyncpg's URL, freeze the gateway that it names first, and connect with a timeout of 20 s.
Expected: a session through the second, as libpq gets. Got: the timeout.
Control: that gateway is killed instead.
"""

from lib.operators import *

ASYNCPG = "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1], timeout=20))"
c = Small("--gateways", 2)
default = c.tenant("shop")
url = c.cli("url", "shop/main", "--driver", "asyncpg")
with psycopg.connect(url) as session:
    port = session.info.port
first = next(name for name, node in c.nodes.items() if node["address"].endswith(f":{port - 1}"))
(c.kill if CONTROL else c.pause)(first)
subprocess.run(["psql", "-Xqc", "select", default], check=True, capture_output=True)
outcome = subprocess.run(["/usr/bin/python3", "-c", ASYNCPG, url], capture_output=True, text=True)
verdict("TimeoutError" in outcome.stderr, "asyncpg never tried the second gateway")
