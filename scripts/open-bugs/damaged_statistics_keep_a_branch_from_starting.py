"""One flipped bit in a host's saved statistics crashes every start of a branch, and empties its unlogged tables.

Steps: Postgres 18, one compute host. A branch with an unlogged table stops cleanly. One bit is flipped in the file
that its host keeps under `statistics/`: the kind of one entry goes from 2 to 10. A client connects 5 times.
Expected: the counters are dropped, and the branch starts with its rows. Stock Postgres would crash once, and then
discard the file.
Got: "startup process was terminated by signal 11". Each start on that host fails so, until the file is deleted by
hand. The first failure comes after the start's checkpoint, so the unlogged table is empty afterwards. With two
hosts the other one takes over, and the client sees only the empty table.
Cause: the file has no checksum, and is handed to Postgres as it is
(`crates/compute/src/postmaster/statistics.rs:39`). It is replaced only at a clean stop, so it outlives the crash.
Control: no bit is flipped.
"""

import os
import sys
from lib.cluster import *

c = Cluster()
c.cli("tenant", "create", "t", "--postgres", 18)
url = c.url("t/main")
sql(url, "create unlogged table kept as select generate_series(1, 1000) g")
c.cli("compute", "stop", "t/main")
[path] = glob.glob(f"{c.dir}/compute-*/statistics/{c.timeline('t/main')}")
if "control" not in sys.argv:
    saved = bytearray(open(path, "rb").read())
    saved[saved.index(b"S\x02\0\0\0") + 1] ^= 8
    open(path, "wb").write(saved)

results = []
for _ in range(5):
    results.append(attempt(sql, url, "select count(*) from kept", timeout=20)[1])
    say(results[-1])
    time.sleep(1)
wrong = sum(it != [(1000,)] for it in results)
if isinstance(results[-1], str):
    os.remove(path)
    say("without the file:", attempt(sql, url, "select count(*) from kept")[1])
verdict(wrong, f"{wrong} of 5 connections failed, or found the table empty")
