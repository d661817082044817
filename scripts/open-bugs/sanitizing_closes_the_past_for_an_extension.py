"""If `app` has created pg_stat_statements, `silt tenant sanitize` closes a past that has no way to a superuser.

Control: there is no such extension.
"""

from lib.disasters import *

c, url = with_one_row()
if not CONTROL:
    sql(url, "create extension pg_stat_statements")
lsn = c.lsn("t/main")
say(c.cli("tenant", "sanitize", "t"))
ok, found, _ = attempt(lambda: rows(c.url("t/main", lsn)))
verdict(found != [1], f"the past gives: {found}")
