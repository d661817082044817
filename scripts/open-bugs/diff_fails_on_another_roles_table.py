"""`silt diff` fails on a branch whose migrations ran under a role of their own.

Steps: `app` makes the role `migrator`, as docs/start.md describes, which logs in to a fork and creates a table.
Expected: the diff shows the table. Got: "permission denied for table". Control: `app` is a member of that role.
"""

from lib.branches import *

c = Small()
sql(c.tenant("shop"), "create role migrator login", "grant create on schema public to migrator")
if CONTROL:
    sql(c.url("shop/main"), "grant migrator to app")
sql(c.fork("shop/pr").replace("//app.", "//migrator."), "create table orders ()")
ok, said, _ = attempt(c.cli, "diff", "shop/main", "shop/pr")
verdict(not ok or "+CREATE TABLE public.orders" not in said, said)
