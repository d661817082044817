"""Other tenants' loads of logged tables fill the host's file system, and a fork at that moment empties its parent's
unlogged tables.

Needs root.
Steps: give a host 400 MiB of ext4, and no option for its disk. One tenant fills an unlogged table, and disconnects.
Seven others begin to load logged tables at the same time. Once one of them fails, fork the first tenant, which
stops its `main`.
Expected: the loads wait for evictions, and `main` keeps its rows. Got: the loads, and logins, fail with "No space
left on device". The stop cannot write its checkpoint, and counts as a crash. So `main` and the fork have empty
tables. The writers must be able to fill the free disk between two looks of the host, which are 500 ms apart.
Control: the loads run one after the other, two seconds apart.

Cause: `Ledger::bounds` (compute/src/scratch_disk.rs) offers the same free room to every compute. A write that then
gets `ENOSPC` from the kernel fails at once (`Scratch::fill`), even in a stop, although nearly all pages could be
evicted. And `CleanStop::is_possible` asks acceptors and page servers for room, but not the disk.
Fix to try: divide the free room among the computes that grow. Treat the kernel's `ENOSPC` as a full scratch in
`wait_for_room`, so that a write evicts and waits, and have the buffers of a stop wait for as long as it takes.
"""

from lib.faults import *

LOADERS, PAGES, ROWS, SECONDS = 7, 20_000, 5000, 80


def mount(c):
    image, place = c.dir + "/disk", c.dir + "/compute-1"
    os.mkdir(place)
    with open(image, "w") as file:
        file.truncate(400 << 20)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, place], check=True)
    c.mounts.append(place)
    os.rmdir(place + "/lost+found")


c = Small(before=mount)
url, others = c.tenant("shop", version(17)), [c.tenant(f"other{n}", version(17)) for n in range(LOADERS)]
sql(url, "create unlogged table carts (id int, pad char(1000))")
end, turn, errors = time.time() + SECONDS, 0, []
while time.time() < end:
    turn += 1
    sql(url, "truncate carts", f"insert into carts select i, '' from generate_series(1, {ROWS}) i")
    # One row to a page keeps the WAL small.
    for other in others:
        sql(other, "drop table if exists orders", "create table orders (id int, pad char(500)) with (fillfactor = 10)")
    time.sleep(1.5)
    moment = threading.Event()

    def load(other):
        time.sleep(2 if CONTROL else 0)
        ok, error, _ = attempt(sql, other, f"insert into orders select i, '' from generate_series(1, {PAGES}) i")
        if not ok:
            errors.append(error)
            moment.set()

    loads = background(lambda: (list(map(load, others)) if CONTROL else each(load, others), moment.set()))
    moment.wait(3 if CONTROL else 60)
    fork = attempt(c.fork, f"shop/copy{turn}")
    loads()
    rows = until(lambda: sql(url, "select count(*) from carts"))[0][0]
    say(f"{len(errors)} loads have failed, and main has {rows} of {ROWS} rows")
    if rows != ROWS:
        say(*[line for line in c.log("compute-1").splitlines() if "crash" in line])
        break
verdict(rows != ROWS or errors, f"main has {rows} of {ROWS} unlogged rows; {len(errors)} loads failed: {errors[:1]}")
