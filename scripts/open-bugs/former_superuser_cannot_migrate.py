"""A former superuser cannot set `session_replication_role`. Control: `app` sets it."""

from lib.copies import *

source, c = Stock(17), Cluster()
sql(source.url(), "CREATE ROLE boss LOGIN SUPERUSER")
c.cli("tenant", "import", "shop", "--from", source.url())
url = as_role(c.url("shop/main"), "app" if CONTROL else "boss")
sql(url, "SELECT")
ok, error, _ = attempt(sql, url, "SET session_replication_role = replica")
verdict(not ok, f"the migration fails: {error}")
