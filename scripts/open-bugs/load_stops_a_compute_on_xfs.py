"""On XFS, a plain load stops its own compute when the scratch holds less than half of the disk.

Steps: give the compute host 700 MiB of XFS. Insert 416 MiB into an ordinary table, 16 MiB at a time, beside an idle
session. Try that with up to three tenants in turn, since what XFS reserves varies.
Expected: all inserts succeed, since the scratch can drop those pages, and the idle session lives.
Got: after about 272 MiB all sessions end with "its host's disk is full, and its tenant holds more than a fair share
of it".
Control: the same on ext4.

Cause: XFS reserves blocks behind the end of a file that grows, about as many as it has already and at most 8 GiB,
and counts them in `st_blocks` and `statvfs`. `Compute::disk_bytes` (compute/src/compute.rs) takes `st_blocks` for
what the library has written, and `Ledger::note_size` (scratch_disk.rs) allows 1 part in 128 beyond the limit. So
the scratch seems to have passed its limit, none of it is believed to be droppable, and `make_room_for` stops the
compute.
Fix to try: give the scratch its full length with `ftruncate` when it is made, since XFS reserves only behind a
file's end.
"""

from lib.host_disks import *

c = cluster_on("ext4" if CONTROL else "xfs", 700)
for tenant in ("one", "two", "three"):
    url = c.tenant(tenant)
    with session(url) as loader, session(url) as idle:
        loader.execute("create table t (i int, filler char(1000))")
        for done in range(0, 416, STEP_MIB):
            ok, why, _ = attempt(add_step, loader, "t")
            if not ok:
                verdict(
                    True, f"after {done} MiB: {why}; the idle session lives: {attempt(idle.execute, 'select 1')[0]}"
                )
            time.sleep(0.3)
        if not attempt(idle.execute, "select 1")[0]:
            verdict(True, "the idle session has ended")
    c.cli("compute", "stop", tenant + "/main")
verdict(False, "")
