"""An import of a delayed standby has changes that the standby has not applied, such as the DELETE that it was kept
for.

Steps: a standby with recovery_min_apply_delay = 1h. Somebody deletes all orders on the primary. The standby still
has them, before and after the import. Import its files from its URL, to get them back.
Expected: the 100 rows that the source shows, or a refusal.
Got: success, and 0 rows.
Cause: `pg_basebackup` streams the WAL that the standby has received, beyond the backup's end
(crates/postgres/src/image/source.rs:169-171). crates/postgres/src/image/staging.rs:132-145 then replays all of it.
Control: nothing is deleted.
"""

from lib.copies import *

primary, c = Stock(17), Cluster()
owner, _ = primary.shop()
sql(owner, "CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
primary.run("pg_basebackup", "-d", primary.url(), "-D", primary.dir + "/standby", "-R", "-c", "fast")
standby = Stock(17, "recovery_min_apply_delay=1h", data=primary.dir + "/standby")
if not CONTROL:
    sql(owner, "DELETE FROM orders")
flushed = sql(owner, "SELECT pg_current_wal_flush_lsn()::text")[0][0]
for _ in range(100):
    if sql(standby.url(), f"SELECT pg_last_wal_receive_lsn() >= '{flushed}'")[0][0]:
        break
    time.sleep(0.1)
else:
    unreached("the standby does not receive")

code, printed = silt(c, "tenant", "import", "shop", "--from", standby.url("shop"))
say(printed)
if code and not CONTROL and "delay" in printed:
    verdict(False, "")
if code or "Uploading" not in printed:
    unreached("the files were not imported")
there, here = [sql(url, "SELECT count(*) FROM orders")[0][0] for url in (standby.url("shop"), c.url("shop/main"))]
say(f"the standby has {there} rows, the tenant {here}")
if there != 100:
    unreached("the standby has applied the DELETE")
verdict(here != there, "the tenant has a later state than its source")
