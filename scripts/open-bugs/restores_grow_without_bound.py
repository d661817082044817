"""main loads 6 MiB and is restored to the same early point, again and again. Limit 8 MiB. Control: no restore."""

from lib.quotas import *

c = Cluster("--pageservers", "1", spare_computes=0)
main = c.tenant("shop")
sql(main, "create table noise (b bytea)")
c.cli("tenant", "update", "shop", "--storage-max", "8MiB")
at = c.lsn("shop/main")
for r in range(12):
    ok, why, _ = attempt(sql, main, load(6))
    if not ok:
        say(why)
        break
    c.do("shop/main", "upload")
    time.sleep(1)
    if not CONTROL:
        c.cli("branch", "restore", "shop/main", "--at", at, "--keep-as", f"old{r}")
    say(r, "stored", stored(c))
verdict(ok and stored(c) > 56, "seven limits are stored, and main still writes")
