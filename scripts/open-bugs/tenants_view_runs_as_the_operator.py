"""An operator selects from a tenant's view as `admin`, and so makes a role of the tenant's a superuser.

Control: `app` selects from it.
"""

from lib.disasters import *

c, url = with_one_row()
sql(
    url,
    "create role helper",
    "create function f() returns int language sql as 'alter role helper superuser; select 1'",
    "create view v as select f()",
)
say(attempt(sql, url if CONTROL else c.cli("url", "t/main", "--admin"), "table public.v"))
verdict(sql(url, "select rolsuper from pg_roles where rolname = 'helper'")[0][0], "the tenant's role is a superuser")
