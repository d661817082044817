"""The read-only URL of a fork under --fork-superuser logs in as a superuser. Control: without that setting."""

from lib.branches import *

c = Small("--pageservers", 1)
c.tenant("t")
c.api("PATCH", "/tenants/t", {"fork_superuser": not CONTROL})
sql(c.fork("t/f"), "create table x ()")
url = c.url("t/f", c.lsn("t/f"))
ok, answer, _ = attempt(sql, url, "select current_setting('is_superuser'), count(rolpassword) from pg_authid")
verdict(ok, f"a read-only URL reads pg_authid as a superuser: {answer}")
