"""While an acceptor is drained, other tenants' forks and deletions fail with "no majority of acceptors", and the
errors advise a vouch.

Steps: acceptors are reached at 200 Mbit/s, through a queue of 80 ms. 36 sleeping forks have each written 8 MB in
the last minutes, so their WAL is still on the acceptors. A fourth acceptor joins, and acceptor-1 is drained.
Meanwhile another tenant forks, commits a row and deletes the fork.
Expected: the 300 MB move in about 12 s, and each of those runs succeeds.
Got: runs fail for about 25 s. The errors say that sound acceptors "may have started on an old copy of a disk". Over
2 GB are sent.
Cause: the controller copies WAL on the one connection to each acceptor that its heads, seals and witnesses' rounds
use too (`Log::send` in log-client/src/log.rs). The healer runs 32 moves and the queue of tasks up to 64 more, each
with 4 MiB under way, and nothing bounds the sum. `Repair::advance` (consensus/src/client/repair.rs) asks again for
any fetch that takes over 1 s, and replies after 5 s are thrown away, so the backlog feeds itself. Statuses that
come over 2 s apart void each other, which gives the false advice.
Fix to try: copy on a connection of its own, under one budget of bytes for each process, and repeat no fetch that is
still under way. At 1 Gbit/s (MBIT=1000) the runs only take up to 3 s.
Control: the same links and WAL, and no drain.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.links import *

FORKS, MEGABYTES, MBIT = 36, 8, int(os.environ.get("MBIT", 200))

own_network()
c = Small("--pageservers", 1)
for tenant in ("busy", "other"):
    make_table(c.tenant(tenant))


def write_and_sleep(i):
    load(c.fork(f"busy/b{i}"), MEGABYTES)
    c.do(f"busy/b{i}", "compute/stop")


with ThreadPoolExecutor(3) as pool:
    list(pool.map(write_and_sleep, range(FORKS)))
c.cli("up", "--detach", "--acceptors", 4)
c.refresh()
time.sleep(3)
limit_acceptors(c, MBIT)

drain = background(time.sleep, 20) if CONTROL else background(c.cli, "node", "drain", "acceptor-1", timeout=90)
runs = []
while drain(0.3)[1] == "no end":
    runs.append(attempt(short_run, c, f"run-{len(runs)}"))
failed = [run for run in runs if not run[0]]
say("the drain:", drain(), "MB sent:", megabytes_sent(), "slowest run:", max(run[2] for run in runs))
for run in failed[:3]:
    say(run)
verdict(failed or not drain()[0], f"{len(failed)} of {len(runs)} runs of another tenant failed")
