"""With slow disks, a time shows a commit that was saved up to 100 ms after it, though all acceptors are up and all
clocks right.

Steps: the acceptors' file system stalls for 50 ms, as a busy disk does. An insert is sent at the start of the
stall. 10 ms into it the time is noted. 20 ms after that time, another session reads the table and `GET .../lsn` is
answered. Then that time is forked.
Expected: the fork lacks the row, as the session and the head did well after that time.
Got: the fork has it, and its position lies beyond that head.
Control: the stall lasts 300 ms.

Cause: an append is stamped before its write and sync, and stamped again only if those took over `SYNC_TOLERANCE`
(consensus/src/dates/mod.rs). journal/bugs/stalled-disk-dated-a-commit-early.md accepts that, but no promise does.
Fix to try: stamp again whenever a sync takes over `CLOCK_TOLERANCE`; or state the 100 ms in limits.md and
guarantees.md.
"""

import datetime
import fcntl

from lib.faults import *

if "IN_OWN_MOUNTS" not in os.environ:
    os.environ["IN_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
FREEZE, THAW, STALL = 0xC0045877, 0xC0045878, 0.3 if CONTROL else 0.05


def disks(c):
    for name in "acceptor-1", "acceptor-2", "acceptor-3":
        path = f"{c.dir}/{name}"
        subprocess.run(
            f"mkdir {path} && truncate -s 2G {path}.img && mkfs.ext4 -q {path}.img && mount -o loop {path}.img {path}",
            shell=True,
            check=True,
        )
        c.mounts.append(path)


def number(lsn):
    return int(lsn.split("/")[0], 16) << 32 | int(lsn.split("/")[1], 16)


c = Cluster(before=disks, spare_computes=1, shared_buffers="16MiB")
url = c.tenant("t")
writer, reader = session(url), session(url)
writer.execute("create table t (n int)")
handles, reached = [os.open(path, os.O_RDONLY) for path in c.mounts], 0
for n in range(30):
    time.sleep(0.5)
    try:
        each(lambda handle: fcntl.ioctl(handle, FREEZE, 0), handles)
        began, insert = time.time(), background(writer.execute, f"insert into t values ({n})")
        time.sleep(0.01)
        at = datetime.datetime.now(datetime.timezone.utc)
        time.sleep(0.02)
        answers = background(
            lambda: (
                reader.execute(f"select count(*) from t where n = {n}").fetchone()[0],
                c.lsn("t/main"),
                time.time(),
            )
        )
        time.sleep(max(began + STALL - time.time(), 0))
        thawed = time.time()
    finally:
        [attempt(fcntl.ioctl, handle, THAW, 0) for handle in handles]
    insert()
    seen, head, answered = answers()[1]
    fork = c.api("POST", "/tenants/t/branches", {"name": f"f{n}", "at": at.isoformat().replace("+00:00", "Z")})
    found = one(fork["url"], f"select count(*) from t where n = {n}")
    c.delete(f"t/f{n}")
    say(
        f"disks thawed {(thawed - at.timestamp()) * 1000:.0f} ms after the time; a session saw {seen} and the head was"
        f" {head}; the fork has {found}, at {fork['forked_at']}"
    )
    reached += not seen
    if found and not seen:
        [os.close(handle) for handle in handles]
        verdict(
            True,
            "a time shows a commit that was saved later"
            + ", beyond the later head" * (number(fork["forked_at"]) > number(head)),
        )
[os.close(handle) for handle in handles]
if not reached:
    unreached("the stall never held a commit")
verdict(False, "")
