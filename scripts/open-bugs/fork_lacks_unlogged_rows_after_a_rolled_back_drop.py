"""After a rolled-back migration on an imported branch, a fork lacks committed unlogged rows, and nothing says so.

Steps: import a running server that has an empty unlogged table. In the branch's first session, try a migration and
roll it back: drop that table, and change another. Insert a row into the unlogged table, and close the session. Fork
the head.
Expected: the fork has the row. Got: its table is empty, and `empty_unlogged_tables` names nothing.
Control: the migration drops nothing.

Cause: `list_relations` (preload/src/calls/unlogged.rs) must run before the transaction's own DDL, and is never
repeated. But it does nothing while `has_unlogged_relations` is zero. Where no stop has saved an unlogged table yet,
`watch_unlogged` (compute/src/compute/start.rs) leaves that flag to the first listing of files, and Postgres opens
no file for `DROP TABLE`. So the list is read after the drop, and lacks the table for as long as the session lasts.
Fix to try: forget the list when a transaction or subtransaction aborts in which it was read.
"""

from lib.faults import *

source = Stock(version(17))
sql(source.owner, "create table orders (i int)", "create unlogged table staging (i int)")
c = Small()
c.cli("tenant", "import", "shop", "--from", source.owner, "--partial")
with session(c.url("shop/main")) as s:
    s.execute("begin")
    if not CONTROL:
        s.execute("drop table staging")
    s.execute("update orders set i = i + 1")
    s.execute("alter table orders add column note text")
    s.execute("rollback")
    s.execute("insert into staging values (1)")
time.sleep(1)
fork = c.api("POST", "/tenants/shop/branches", {"name": "copy", "from": "main"})
rows = [one(url, "select count(*) from staging") for url in (c.url("shop/main"), fork["url"])]
verdict(
    rows != [1, 1],
    f"main and its fork have {rows} rows, and the fork names {fork.get('empty_unlogged_tables')} as empty",
)
