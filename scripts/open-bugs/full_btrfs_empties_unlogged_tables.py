"""On Btrfs, a load that is too large for the scratch fails other sessions, and the next clean stop empties all
unlogged tables.

Steps: give the compute host 700 MiB of Btrfs. Put 1,000 rows into one unlogged table. Insert into another, 16 MiB
at a time, until a statement fails. Read the first table in another session. Run `silt compute stop`, and count both
tables.
Expected: only the insert fails, and both tables keep their committed rows.
Got: the other session's read fails too, the stop ends "without a shutdown checkpoint", and both tables are empty.
Control: the same on ext4.

Cause: Btrfs counts data that is not yet written back in a file's `st_blocks`, but does not take it off `f_bavail`.
`Disk::note_available` (compute/src/scratch_disk.rs) adds the two, so the budget grows with each page that is
written, and passes the real disk once a quarter of that is waiting for write-back. The library then meets a real
ENOSPC in `Scratch::fill`, which its tiers of room do not foresee, and the shutdown checkpoint cannot write.
Fix to try: never let the budget rise by more than was given back, or else write the scratch back before `statvfs`.
Keep a file of ballast for each compute's buffers, made with `fallocate`, and free it on a real ENOSPC or when a
stop begins.
"""

from lib.host_disks import *

c = cluster_on("ext4" if CONTROL else "btrfs", 700)
url = c.tenant("shop")
loader, other = session(url), session(url)
loader.execute("create unlogged table kept as select generate_series(1, 1000) i")
loader.execute("create unlogged table t (i int, filler char(1000))")
rows = 0
while (step := attempt(add_step, loader, "t"))[0]:
    rows += step[1]
    time.sleep(0.1)
"No space left" in step[1] or unreached(step[1])
reads = attempt(other.execute, "select count(*) from kept")[0]
loader.close(), other.close()
code, said = c.run("compute", "stop", "shop/main")
counts = until(lambda: sql(url, "select (select count(*) from kept), count(*) from t")[0], 60, 1) or unreached(
    "no start"
)
verdict(
    counts != (1000, rows) or not reads,
    f"the tables have {counts} rows of {(1000, rows)}; another session could read: {reads}; the stop said: {said}",
)
