"""`silt proxy` takes about 3 MiB for each session, and never gives it back.

Steps: open 90 sessions, read one row of 1 MB in each, and leave them idle. The machine must allow transparent huge
pages, by `madvise` or `always`, and have many processors, since there are four threads for each at most.
Expected: under 1 MiB for each. Got: about 300 MiB in all, also 20 s after the sessions have ended.
Control: the proxy may use no huge pages.
Cause: `Lanes::separate` (crates/wire/src/transport/lanes.rs) gives each session a thread, which lasts for good, and
the allocator gives each thread huge pages. `keep_tight` (crates/silt/src/serve/memory.rs) runs only in nodes.
Fix to try: turn huge pages off in `silt proxy`, and in `silt run` once its command has started, and return free
memory.
"""

import ctypes

from lib.proxy import *

c = Small("--pageservers", 1)
c.tenant("shop")
if CONTROL:
    PR_SET_THP_DISABLE = 41
    ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
process, url = proxy(c, "shop/main")


def mebibytes():
    shown = open(f"/proc/{process.pid}/smaps_rollup").read()
    return [int(re.search(name + r":\s+(\d+)", shown)[1]) >> 10 for name in ("Anonymous", "AnonHugePages")]


sql(url, "select 1")
before = mebibytes()[0]
sessions = [session(url) for _ in range(90)]
for db in sessions:
    db.execute("select repeat('x', 1000000)")
say("with 90 idle sessions, MiB in all and in huge pages:", held := mebibytes())
for db in sessions:
    db.close()
time.sleep(20)
say("20 s after they have ended:", mebibytes())
verdict(held[0] - before > 90, f"the forwarder takes {(held[0] - before) / 90:.1f} MiB for each session")
