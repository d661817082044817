"""A time shows a commit that was saved seconds later, and the same time gives two different answers.

Steps: the acceptors share one disk, as under `silt up`. It stalls for 3 s. Meanwhile a client drops a table, and
its COMMIT waits. 1.5 s into that wait a time T is noted. After T another session still reads the table, the head
lacks the commit, and so does a lookup of T. The disk goes on, and the commit returns. The branch is then restored
to T.
Expected: the table is there, since the commit was not saved by T.
Got: T now means the later commit, and the restored branch has no table. No clock is wrong, and no acceptor lags or
is away.
Cause: crates/acceptor/src/store/committer.rs:287 stamps an append before its batch is written and synced, and
`bounds` in crates/consensus/src/dates/mod.rs takes the median of those stamps for the time at which it was saved.
So a date is early by the whole wait for the disks. crates/controller/src/history/dates.rs:27 searches only up to
the head of the moment, so an earlier lookup of the same time gives the earlier commit.
Control: the disk does not stall, and the table is dropped after T.
"""

import os
import sys
from lib.cluster import *
from datetime import datetime, timezone

control = sys.argv[1:] == ["control"]
ACCEPTORS = ["acceptor-1", "acceptor-2", "acceptor-3"]


def one_disk(c):
    loopfs(c, "disk", 1500)
    for name in ACCEPTORS:
        os.mkdir(f"{c.dir}/disk/{name}")
        os.symlink(f"{c.dir}/disk/{name}", f"{c.dir}/{name}")


c = Cluster(before=one_disk, log_disk_limit="256MiB")
url = c.tenant("shop")
writer, reader = (psycopg.connect(url, autocommit=True) for _ in range(2))
writer.execute("create table orders as select 1 as id")
exists = "select count(*) from pg_class where relname = 'orders'"
reader.execute(exists)
time.sleep(2)


def lookup(at):
    return c.api("GET", c.b("shop/main") + "/lsn?at=" + at, timeout=1)["lsn"]


returned = []
drop = threading.Thread(target=lambda: (writer.execute("drop table orders"), returned.append(time.time())))
if not control:
    freeze(c, "disk")
    drop.start()
time.sleep(1.5)
moment = time.time()
at = datetime.fromtimestamp(moment, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.2)
seen = []
asking = [
    threading.Thread(target=lambda what=what, f=f: seen.append((what, attempt(f))))
    for what, f in [
        ("tables named orders, in another session", lambda: reader.execute(exists).fetchone()[0]),
        ("T means", lambda: lookup(at)),
    ]
]
for t in asking:
    t.start()
time.sleep(1.3)
say("after T, and before the commit returns:", list(seen))
if control:
    drop.start()
else:
    freeze(c, "disk", False)
for t in [drop, *asking]:
    t.join()
if not returned or returned[0] < moment + 1:
    raise RuntimeError("the commit did not return after T")
say(f"the commit returned {returned[0] - moment:.1f} s after T; T now means", attempt(lookup, at)[1])
ok, error, _ = attempt(c.do, "shop/main", "restore", {"at": at})
if not ok and "ambiguous" in error:
    verdict(False, "")
if not ok:
    raise RuntimeError(error)
verdict(sql(url, exists) != [(1,)], "the restore to T lacks a table whose DROP was saved after T")
