"""After a cancelled DROP DATABASE, the next clean stop fails, and empties the unlogged tables of all other databases.

Steps: fill an unlogged table in `app`. Make a second database, and draw from a sequence there. Load enough for the
scratch to evict that page. Draw again. Begin to drop that database, and cancel while it waits for its checkpoint,
as Ctrl-C or a timeout would. Let the floor rise, and stop the compute. The small settings only bring the eviction
and the floor's rise sooner.
Expected: the stop keeps the rows, as stock Postgres does. Got: "has changed since its eviction", and the table is
empty.
Control: the drop is not cancelled.

Cause: `dropdb` throws away the database's dirty buffers before it waits, so storage has a change that the scratch
never gets. The evicted page's patch then fits no more. A stop reads the only page of each one-block relation, in
case it is a sequence (`leftovers` in preload/src/files/leftovers.rs), and `append_leftovers` (compute/src/stop.rs)
gives up at any error.
Fix to try: skip a `Leftover::OnlyPage` that cannot be read. That costs a sequence 32 values at most.
"""

from lib.faults import *

c = Small(scratch_target="1MiB", shared_buffers="8MiB", floor_age="1s")
url = c.tenant("shop", version(17))
other = psycopg.conninfo.make_conninfo(url, dbname="trial")
sql(
    url,
    "create unlogged table carts as select generate_series(1, 100) id",
    "create table orders (id int, pad char(500)) with (fillfactor = 10)",
)


def load(pages):
    sql(url, f"insert into orders select i, '' from generate_series(1, {pages}) i")


for turn in range(20):
    sql(url, "drop database if exists trial", "create database trial")
    sql(other, "create sequence ids", "select nextval('ids')")
    load(4000)
    time.sleep(1)
    load(900)
    sql(other, "select nextval('ids') from generate_series(1, 100)")
    with session(url) as dropper, session(url) as watcher:
        waits = (
            f"select pg_cancel_backend(pid) from pg_stat_activity where pid = {dropper.info.backend_pid} and wait_event"
            " like 'Checkpoint%'"
        )
        drop = background(dropper.execute, "drop database trial")
        while drop(0)[1] == "no end" and (CONTROL or not watcher.execute(waits).fetchall()):
            pass
        if CONTROL or not drop()[0]:
            break
else:
    unreached("no cancel came in time")
say("the drop:", drop()[:2])
time.sleep(3)
say(c.run("compute", "stop", "shop/main")[1])
rows = one(url, "select count(*) from carts")
verdict(rows != 100, f"{rows} of 100 unlogged rows are left after the stop")
