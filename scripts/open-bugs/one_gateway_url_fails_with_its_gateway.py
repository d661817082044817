"""A URL for Rails fails while one of two gateways is dead. Control: the default URL."""

import tomllib

from lib.branches import *

c = Small("--pageservers", 1, "--gateways", 2)
c.tenant("t")
url = c.cli("url", "t/main", "--driver", "libpq" if CONTROL else "rails").strip()
with psycopg.connect(url) as db:
    port = db.info.port
nodes = tomllib.load(open(c.dir + "/cluster.toml", "rb"))["nodes"]
c.kill(*[node["name"] for node in nodes if node["public_port"] == port])
works, answer, _ = attempt(sql, url, "select 1")
verdict(not works, f"the URL fails: {answer}")
