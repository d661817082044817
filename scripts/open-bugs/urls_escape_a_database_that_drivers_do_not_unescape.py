"""The URL for SQLAlchemy cannot open an imported database whose name has a dot, such as `shop.prod`.

Steps: import a server with `--database shop.prod`, and open the URL of `--driver sqlalchemy` with Debian's
SQLAlchemy 1.4.
Control: the name is `shop_prod`.
Expected: a session. Got: database "shop%2Eprod" does not exist. A space fails too; 2.1 decodes both. node-postgres
fails so on `$`.
Cause: crates/controller/src/branches/logins.rs:24 escapes all but `_` and `-`, and crates/api/src/driver.rs passes
that to every driver.
"""

import sys
from lib.cluster import *
from lib.machines import stock

name = "shop_prod" if sys.argv[1:] == ["control"] else "shop.prod"
c = Cluster()
source = stock().replace("app:x", "postgres:x")
sql(source, f'create database "{name}"')
c.cli("tenant", "import", "shop", "--from", source, "--database", name)
assert sql(c.url("shop/main"), "select current_database()") == [(name,)]
code = "import sqlalchemy, sys; sqlalchemy.create_engine(sys.argv[1]).connect()"
client = subprocess.run(
    ["/usr/bin/python3", "-c", code, c.cli("url", "shop/main", "--driver", "sqlalchemy")],
    capture_output=True,
    text=True,
)
errors = [line for line in client.stderr.splitlines() if "does not exist" in line]
say(*errors[-1:])
assert errors or not client.returncode, client.stderr
verdict(errors, "the driver cannot open its own URL")
