"""`reset` with a `from` that cannot be forked (a typo; or a parent that is deleted just now) deletes the fork first,
and then fails. The fork's rows and URL are gone for good. Control: no reset.
"""

from lib.clients import *

c = Cluster()
c.tenant("shop")
c.fork("shop/masked")
c.do("shop/masked", "protect")
c.do("shop/masked", "unprotect")
token = c.cli("token", "create", "--tenant", "shop", "--forks-only").split()[0]
gone = []
for name, parent in [("pr-1", "maskd"), ("pr-2", "masked")]:
    code, words, url = action(c, token, "create", FROM="masked", BRANCH=name)
    if code:
        unreached(words)
    sql(url, "create table work as select 1")
    if name == "pr-2":
        c.delete("shop/masked")
    code, words, _ = (1, "", "") if CONTROL else action(c, token, "reset", FROM=parent, BRANCH=name)
    if name == "pr-2":
        c.do("shop/masked", "undelete")
    say(name, code, words)
    if code and not attempt(c.api, "GET", c.b("shop/" + name))[0] and not attempt(c.do, "shop/" + name, "undelete")[0]:
        gone.append(name)
verdict(gone, f"a failed reset deleted {gone} for good")
