"""Tenants that write logged tables side by side fill the host's disk with cached pages, and one of them is stopped for
that.

Steps: five tenants each load a logged table that is larger than `--scratch-disk`, at the same time. Repeat for 40
s. The page servers share one processor. On a busy machine that is not needed.
Expected: the loads slow down to the speed of eviction, and succeed. Got: one ends with "its host's disk is full,
and its tenant holds more than a fair share of it", and all other sessions of that primary end too. Meanwhile the
scratches hold up to four times `--scratch-disk`, where half as much again is allowed.
Control: the same loads, one after the other.

Cause: writers outrun eviction, so each scratch grows to its limit. `Ledger::bounds` (compute/src/scratch_disk.rs)
offers the same room below the ceiling to all, so together they pass it. It never sets a limit below
`account.bytes`, so each writer fills again whatever its evictions free, as it may. `note_size` takes that for a
refusal to shrink. After six looks `staying` counts the whole cache, and `make_room_for` stops the largest.
Fix to try: above the budget, lower the limit of whoever has droppable pages step by step towards its fair share,
and give a strike only to a scratch that stays above the limit that it was told.
"""

from lib.small_servers import *

TENANTS, PAGES, SECONDS = 5, 40_000, 40
c = Small(scratch_disk="128MiB", shared_buffers="8MiB")
sessions = [session(c.tenant(f"shop{n}", version(17))) for n in range(TENANTS)]
share_one_processor(c)
held = [0]


def watch():
    while True:
        sizes = (
            lambda: sum(os.stat(path).st_blocks for path in glob.glob(c.dir + "/compute-1/computes/*/scratch")) >> 11
        )
        held.append(until(sizes, 1) or 0)
        time.sleep(0.2)


def load(n):
    # One row to a page keeps the WAL small.
    sessions[n].execute(
        "drop table if exists orders; create table orders (id int, pad char(500)) with (fillfactor = 10)"
    )
    sessions[n].execute(f"insert into orders select i, '' from generate_series(1, {PAGES}) i")
    return sessions[n].execute("select count(*) from orders").fetchone()[0]


background(watch)
failures, end, run = [], time.time() + SECONDS, lambda n: attempt(load, n)
while not failures and time.time() < end:
    results = list(map(run, range(TENANTS))) if CONTROL else each(run, range(TENANTS))
    failures = [result for ok, result, _ in results if not ok or result != PAGES]
    say(f"{len(failures)} loads failed; the scratches have held up to {max(held)} MiB")
verdict(failures, f"{len(failures)} of {TENANTS} loads failed: {failures}")
