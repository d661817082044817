"""While page servers are away, one silent acceptor fills the other two, and commits fail although object storage is
well.

Steps: --log-disk-limit is 64MiB. 40 branches each commit 200 KB a second. The page server is killed, and acceptor-3
is paused, which is how a machine without power looks.
Expected: as when acceptor-3 refuses connections, the other two stay at half of their limit, and every commit
succeeds.
Got: they are full within 10 s, and most computes end with "the acceptors' disks are full".
Cause: before it moves any timeline's WAL, `offload` (acceptor/src/background/offload.rs) calls `store_dates`, which
waits 1 s for the silent member in `has_any_trimmed` and 1 s more in `ask_for_stamps`. Only two timelines are moved
at once, so one moves each second, whatever its size. By that arithmetic the default limit carries about 1 MB/s for
1,000 busy timelines.
Fix to try: remember silent members across timelines and skip them for a while, and date all chosen timelines side
by side before the uploads.
Control: acceptor-3 is killed instead.
"""

from lib.faults import *

BRANCHES, SECONDS = 40, 30
WRITE = "select pg_logical_emit_message(true, 'p', repeat('x', 200000))"

c = Small("--pageservers", 1, log_disk_limit="64MiB")
for i in range(4):
    c.tenant(f"t{i}")
sessions = [session(c.fork(f"t{i % 4}/b{i}")) for i in range(BRANCHES)]
for connection in sessions:
    connection.execute(WRITE)
(c.kill if CONTROL else c.pause)("acceptor-3")
c.kill("pageserver-1")
end = time.time() + SECONDS


def write(connection):
    """The first failure, if any."""
    time.sleep(random.random())
    while time.time() < end:
        ok, result, seconds = attempt(connection.execute, WRITE)
        if not ok:
            return result
        time.sleep(max(0, 1 - seconds))


failures = [failure for failure in each(write, sessions) if failure]
say(
    "MiB in use:",
    [
        n["load"]["disk_bytes"] >> 20
        for n in c.api("GET", "/nodes")["nodes"]
        if n["name"] in ("acceptor-1", "acceptor-2")
    ],
)
say(*failures[:1])
verdict(failures, f"{len(failures)} of {BRANCHES} computes ended")
