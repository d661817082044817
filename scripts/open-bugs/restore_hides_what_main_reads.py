"""main loads 5 MiB, makes a one-row mistake and is restored to before it, again and again. Limit 8 MiB.

Control: no restore.
"""

from lib.quotas import *

c = Cluster("--pageservers", "1", spare_computes=0)
main = c.tenant("shop")
sql(main, "create table noise (b bytea)")
c.cli("tenant", "update", "shop", "--storage-max", "8MiB")
n = 0
for r in range(8):
    ok, why, _ = attempt(sql, main, load(5))
    if not ok:
        say(why)
        break
    at = c.lsn("shop/main")
    attempt(sql, main, "insert into noise values ('')")
    c.do("shop/main", "upload")
    if not CONTROL:
        c.cli("branch", "restore", "shop/main", "--at", at, "--keep-as", f"old{r}")
    c.do("shop/main", "upload")
    time.sleep(2)
    ok, why, _ = attempt(sql, main, "select sum(length(b)) >> 20 from noise")
    say(r, "stored", stored(c), "main reads MiB:", why)
    if not ok:
        break
    n = why[0][0]
verdict(n >= 16, f"main reads {n} MiB and still writes under a limit of 8")
