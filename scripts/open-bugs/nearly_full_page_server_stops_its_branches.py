"""A page server whose disk is nearly full keeps its shards, shows as up, and stops their branches for good.

Steps: two page servers, each on a disk of 400 MB. The shard is kept in part, as a large tenant's is, so it does not
move for room. Another program fills all but 2 MB of the owner's disk. The tenant then loads 300 MB, and is forked.
The other page server is well, and its disk is empty. The control leaves the disk alone. Needs root, for the disks.
Expected: the shard moves, the upload ends, and the fork has all rows.
Got: the owner stays "up" and keeps the shard. It logs "No space left on device" every 5 s, and uploads nothing
more. The other server answers in its place until half of its --spill-disk is used (4 GiB by default, 128 MiB here),
and then waits for the owner's upload. From there on no compute starts at the head, on a fork or on `main`.
Cause: the probe of the disk passes while 256 KiB are free (crates/wire/src/health/disk.rs, `write_block`), and the
cache gives way, so even a disk that was filled to the last byte passes again within 10 s. But a memtable is spilled
whole, up to 64 MiB, before any of it is uploaded (crates/layers/src/timeline/flush.rs, `write_run`). When that
fails its layers are deleted, so the probe finds room again. A failed flush is only logged (timeline/background.rs).
Fix: count a flush that fails for lack of space as a failure of `Check::Disk` until a flush succeeds. Better still,
let an owner upload a memtable's layers as it makes them, as a draft does.
"""

from lib.faults import *

c = Small(
    before=lambda c: [c.tmpfs(f"pageserver-{n}", "400m") for n in (1, 2)],
    spill_disk="256MiB",
    disk_cache="8MiB",
    scratch_target="32MiB",
)
url, noise = c.tenant("shop"), os.urandom(2000000)


def load(rows):
    with session(url) as s:
        s.execute(
            f"insert into t select substr(%b, (random() * 1.9e6)::int + 1, 1900) from generate_series(1, {rows})",
            (noise,),
        )


def owner():
    return re.search(r"pageserver-\d", c.cli("tenant", "show", "shop"))[0]


sql(url, "create table t(p bytea)")
load(5000)
c.cli("branch", "upload", "shop/main")
sick = owner()
if not CONTROL:
    with open(f"{c.dir}/{sick}/filler", "w") as f:
        os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(f.name).free - (2 << 20))

loaded = background(load, 160000)(60)
say("the load:", loaded)
upload = background(c.cli, "branch", "upload", "shop/main", timeout=45)
rows = (
    background(until, lambda: one(c.url("shop/pr"), "select count(*) from t", timeout=10), 45)
    if c.fork("shop/pr")
    else None
)
upload, rows = upload(50), rows(50)
say("the upload:", upload)
say("a fork's rows:", rows)
say(f"{sick} is {c.refresh()[sick]['state']}, and the owner is {owner()}")
works = loaded[0] and upload[0] and rows[1] == 165000
if not works and "No space left" not in c.log(sick):
    unreached("something else has failed")
verdict(not works, "a page server with a nearly full disk shows as up, and has stopped the branch")
