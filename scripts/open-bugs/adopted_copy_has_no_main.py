"""A tenant that was copied over SQL after the snapshot comes back without `main`.

Expected: `main` has the copy, under its URL. Control: one connection to `main` before the loss.
"""

from lib.catalog import *

c = cluster()
source = c.tenant("source")
write(c, "source/main", 1)
last_snapshot(c)
c.cli("tenant", "import", "shop", "--logical", "--from", source)
url = c.url("shop/main")
c.fork("shop/pr")
write(c, "shop/pr", 2)
if CONTROL:
    rows(url)
lose_catalog(c)
until(lambda: rows(c.url("shop/pr")), 30) or unreached("the fork does not come back")
found = names(c, "shop")
say(found)
ok, seen, _ = attempt(rows, url)
if "main" not in found:
    show(c, "branch", "reset", "shop/pr")
    show(c, "branch", "create", "shop/main", "--from", found[0])
    show(c, "branch", "list", "shop")
    say("by hand:", attempt(lambda: rows(c.url("shop/main")))[1])
    show(c, "branch", "reset", "shop/pr")
verdict(seen != [1], f"main gives: {seen}")
