"""Plain reads of a partitioned table through a pool use up a compute's memory, which ends it and empties unlogged
tables.

Steps: make a table of 100 partitions of 1 MiB, and stop the compute. Open 30 sessions and keep them, as a pool
does. One after the other, each sums a range of ids that covers the first half of every partition. Nothing runs side
by side.
Expected: all succeed. Got: each idle backend keeps 50 MiB, also after `DISCARD ALL`, and the kernel kills the
compute. The script sets `--compute-memory` to 1 GiB to stay small. At that rate the default's 8 GiB go to 97
sessions and 170 files.
Control: the range covers all of every partition, so the sessions read twice as much.

Cause: each open file has a `ReadAhead` (preload/src/files/read_ahead.rs) with a buffer of up to 64 pages. `read`
frees it only when Postgres takes the buffer's last page. A range scan, a `LIMIT` or a scan whose last page is in
shared buffers does not, and Postgres keeps up to 1,000 files open in each backend. That is 500 MiB for one session.
Fix to try: a few buffers for the whole process, of which the one that was used longest ago is taken over.
"""

from lib.faults import *

PARTITIONS, PAGES, SESSIONS = 100, 128, 30
c = Small(compute_memory="1GiB")
url = c.tenant("shop", version(17))
with session(url) as s:
    s.execute("create unlogged table carts as select 1 id")
    s.execute("create table events (part int, id int, pad char(500)) partition by list (part)")
    # One row to a page keeps the WAL small.
    for n in range(PARTITIONS):
        s.execute(f"create table events_{n} partition of events for values in ({n}) with (fillfactor = 10)")
    s.execute(
        f"insert into events select p, i, '' from generate_series(0, {PARTITIONS - 1}) p, generate_series(1, {PAGES}) i"
    )
    s.execute("create index on events (id)")
    s.execute("vacuum analyze events")
c.cli("compute", "stop", "shop/main")

pool, last, failure = [], PAGES if CONTROL else PAGES // 2 + 4, None
while len(pool) < SESSIONS and not failure:
    pool.append(session(url))
    pool[-1].execute(
        "set enable_seqscan = off; set enable_bitmapscan = off; set jit = off; set max_parallel_workers_per_gather = 0"
    )
    ok, result, _ = attempt(lambda: pool[-1].execute(f"select count(pad) from events where id <= {last}").fetchone()[0])
    failure = None if ok else result
    if ok and result != PARTITIONS * last:
        unreached(f"the count is {result}")
    if len(pool) == 1:
        pool[0].execute("discard all")
        status = open(f"/proc/{pid_of(c, 'shop/main', 'app app')}/status").read()
        say("the first idle backend has", int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10, "MiB of its own")
left = sum(attempt(s.execute, "select 1")[0] for s in pool)
rows = until(lambda: sql(url, "select count(*) from carts"))[0][0]
verdict(
    failure or left < SESSIONS or rows != 1,
    f"{left} of {len(pool)} sessions are left, and {rows} of 1 unlogged rows: {failure}",
)
