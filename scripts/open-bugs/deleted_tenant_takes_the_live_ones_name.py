"""After a restore, a tenant that was deleted gets the name of the live one that had replaced it, and takes writes.

Both were made after the snapshot. Expected: `shop` is the live one, under its URL, as with branches. Control: the
first has another name.
"""

from lib.catalog import *

c = cluster()
last_snapshot(c)
first = "trial" if CONTROL else "shop"
c.tenant(first)
write(c, first + "/main", 1)
c.cli("tenant", "delete", first)
url = c.tenant("shop")
write(c, "shop/main", 2)
lose_catalog(c)
say(tenants(c))
until(lambda: rows(c.url("shop/main")), 30) or unreached("shop does not come back")
write(c, "shop/main", 3)
seen = rows(c.url("shop/main"))
say("the live tenant's URL:", attempt(rows, url)[1])
verdict(seen != [2, 3], f"shop/main has {seen}, not [2, 3]")
