"""After a restore of the catalog, a fork by time has empty unlogged tables and no warning, although it warned before.

Steps: after the catalog's last snapshot, change an unlogged table and note a time. Stop the cluster, lose the
catalog, restore it as the runbook says, and fork that time. The control keeps the catalog.

Expected: the rows, or the warning that names app.public.u.
Got: "Created", and an empty table.

Cause: a fork of the past asks a page server only if the timeline's row has `has_changed_unlogged`, or the acceptors
remember the change (controller/src/branches/empty_tables.rs). The snapshot's row lacks it, and the acceptors have
restarted.

Fix to try: let `CatalogRestore::put_in_doubt` in controller/src/rollback/catalog_restore.rs set that flag, which
only costs a question to a page server.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
url = c.tenant("shop")
until(lambda: json.loads(c.cli("catalog", "snapshots", "--json"))) or unreached("there is no snapshot")
sql(url, "create table t (n int)", "create unlogged table u as select 1 n")
time.sleep(1)
at = now()
time.sleep(1)
sql(url, "insert into t values (1)")
"public.u" in c.cli("branch", "create", "shop/before", "--at", at) or unreached("the first fork does not warn")

c.cli("down")
if not CONTROL:
    shutil.rmtree(c.dir + "/controller-1")
    c.cli("catalog", "restore", "--accept-loss")
c.cli("up", "--detach")
said = until(lambda: c.cli("branch", "create", "shop/after", "--at", at)) or unreached("the time cannot be forked")
rows = sql(c.url("shop/after"), "table u")
verdict(not rows and "public.u" not in said, f"the table is empty, and the command says only: {said}")
