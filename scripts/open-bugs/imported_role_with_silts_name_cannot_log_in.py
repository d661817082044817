"""A source's role `silt_role_admin` cannot log in after an import of files. Control: it has another name."""

from lib.copies import *

role = "other" if CONTROL else "silt_role_admin"
source, c = Stock(17), Cluster()
sql(source.url(), f"CREATE ROLE {role} LOGIN")
c.cli("tenant", "import", "shop", "--from", source.url())
ok, error, _ = attempt(sql, as_role(c.url("shop/main"), role), "SELECT")
verdict(not ok, f"the login fails: {error}")
