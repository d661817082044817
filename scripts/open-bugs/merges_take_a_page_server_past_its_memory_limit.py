"""Loads of several tenants into indexed tables take a page server past its memory limit.

Steps: one page server has a cache of 256 MiB, so its limit is 1,280 MiB. Ten
tenants each load 500 MB of random rows into a table with an index on random keys. The control loads as much WAL
with no index. The scratch and the disk cache are small, only to save disk.
Expected: the process stays within the limit that it reports.
Got: peaks of 1,233 to 1,345 MiB, so not every run shows it. With no index they were 862 and 984 MiB.
Cause: appended pages overlap no other run, so a merge only lists their layers again. An index's pages overlap, and
are rewritten. Each range that is rewritten holds a layer, and its reads ahead
(crates/layers/src/compaction/cursor.rs:20). Sixteen run at once (crates/layers/src/store.rs:24). They are bounded
by count, and no budget of bytes covers them. Only the cache gives way (crates/pageserver/src/memory.rs). This is
inferred from the control, and no profile of the heap was taken.
It runs alone.
"""

import os
import sys
from lib.cluster import *

control = "control" in sys.argv
c = Cluster("--pageservers", "1", memory_cache="256MiB", scratch_target="256MiB", disk_cache="1GiB")
urls = [c.tenant(f"t{i}") for i in range(10)]
rows = 380000 if control else 260000

peak = [0]


def watch(status=f"/proc/{c.pid('pageserver-1')}/status"):
    while os.path.exists(status):
        peak[0] = max([peak[0]] + [int(line.split()[1]) >> 10 for line in open(status) if line.startswith("VmHWM")])
        time.sleep(0.2)


threading.Thread(target=watch, daemon=True).start()


def load(url):
    with psycopg.connect(url, autocommit=True) as session:
        session.execute("create table t(p bytea)")
        if not control:
            session.execute("create index on t(substr(p, 1, 600))")
        session.execute(
            f"insert into t select substr(%b, (random() * 4e6)::int + 1, 1900) from generate_series(1, {rows})",
            (os.urandom(4100000),),
        )
    return True


assert all(each(load, urls))
time.sleep(15)
limit = c.refresh()["pageserver-1"]["load"]["memory_limit_bytes"] >> 20
say(f"the page server's peak was {peak[0]} MiB, and its limit is {limit} MiB")
verdict(peak[0] > limit, "a page server has passed its memory limit")
