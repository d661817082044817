"""A fork at a time has a commit that was saved, and first seen, seconds after that time.

Steps: the three acceptors share one disk, as under `silt up`. It stalls for 4 s, while a session deletes all rows.
At T, 1.2 s into the stall, the delete has not returned. Just after T, another session reads all rows. Afterwards
fork at T. `control` stalls the acceptors' processes for as long instead of their disk.
Expected: the fork has the rows that were read at T, or T is refused. Got: it is empty.
Cause: an append is stamped when it is staged (crates/acceptor/src/store/committer.rs:287), before the write and the
sync, and nothing records when those ended. So the date is early by the whole stall. Needs root, for a loop device.
"""

import datetime
import sys
from lib.cluster import *
from lib.disks import ACCEPTORS, share_a_disk

c = Cluster(before=share_a_disk, spare_computes=1, log_disk_limit="128MiB")


def stall(on):
    if "control" in sys.argv:
        [(c.pause if on else c.resume)(name) for name in ACCEPTORS]
    else:
        freeze(c, "disk", on)


c.tenant("t")
url, branch = c.url("t/main"), "main"
if "control" in sys.argv:
    url, branch = c.fork("t/b", disposable=True), "b"  # So that the read needs no acceptor.
writer, reader = (psycopg.connect(url, autocommit=True) for _ in range(2))
writer.execute("create table t(n int)")
wrong = []
for turn in range(3):
    writer.execute("truncate t; insert into t select generate_series(1, 100)")
    reader.execute("select count(*) from t")
    time.sleep(1.5)
    returned = []
    delete = threading.Thread(target=lambda: (writer.execute("delete from t"), returned.append(time.time())))
    stall(True)
    began = time.time()
    delete.start()
    time.sleep(1.2)
    T = time.time()
    time.sleep(0.1)
    threading.Timer(began + 4 - time.time(), stall, [False]).start()
    seen = reader.execute("select count(*) from t").fetchone()[0]
    seen_at = time.time()
    delete.join()
    time.sleep(max(0, began + 4.5 - time.time()))
    at = datetime.datetime.fromtimestamp(T, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    ok, rows, _ = attempt(lambda: sql(c.fork(f"t/at{turn}", branch, at=at), "select count(*) from t")[0][0])
    say(
        f"{seen} rows were read at T+{seen_at - T:.2f} s; the delete returned at T+{returned[0] - T:.2f} s; the fork at"
        f" T has: {rows}"
    )
    assert seen == 100 and returned[0] > T + 2 and (ok or "ambiguous" in rows)
    if rows == 0:
        wrong.append(turn)
        break
verdict(wrong, "a fork at T has a commit that was saved over 2 s after T")
