"""demo is a protected fork of pr. pr loads 30 MiB under a limit of 6; then a forks-only token resets pr.

Control: no reset.
"""

from lib.quotas import *

c = Cluster("--pageservers", "1", spare_computes=0)
main = c.tenant("shop")
sql(main, "create table noise (b bytea)")
c.cli("tenant", "update", "shop", "--storage-max", "6MiB")
ci = token(c, "shop", "--forks-only")
pr = must(c, ci, "POST", "/tenants/shop/branches", {"name": "pr"})["url"]
sql(pr, "create table x ()")
c.fork("shop/demo", "pr")
c.do("shop/demo", "protect")
sql(pr, load(30))
c.do("shop/pr", "upload")
time.sleep(2)
say("stored", stored(c), "main:", attempt(sql, main, "select 1"))
if not CONTROL:
    say("reset:", str(ask(c, ci, "POST", "/tenants/shop/branches/pr/reset", {}))[:130])
for r in range(4):
    ok, why, _ = attempt(sql, main, load(0.2))
    c.do("shop/main", "upload")
    say(stored(c), ok, why)
    time.sleep(3)
verdict(not ok and "storage limit" in why, "what a pull request wrote stopped main")
