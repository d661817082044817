"""Bulk loads that share the way to the acceptors are not slowed but killed, with "no majority of acceptors", while all
three are well.

Steps: each acceptor is reached at 200 Mbit/s, through a queue of 80 ms. 32 forks of one tenant each load 16 MB at
the same time, as the migrations of 32 CI runs would. Each has an unlogged table. No node is stopped, paused or cut
off.
Expected: the loads take about 20 s, and all commit.
Got: several computes fail with "no majority of acceptors for 10s" in the middle of their loads. With a deep queue,
which shares the link evenly, all do.
Cause: a writer's heartbeats queue behind its own WAL, of which `Stream` keeps a fixed 8 MiB under way
(WINDOW_BYTES). `exhaustion` in consensus/src/client/proposer/failures.rs counts its patience from when the last
confirmed round *left*, and one round is under way at a time, so two rounds must fit into 10 s. A writer therefore
dies once 8 MiB take it over 5 s: whenever its share of the network or of the acceptors' disks is below 1.6 MiB/s.
Polls and term ports, which would confirm it at once, do not count.
Fix to try: renew the lease from polls, or from the time at which any acknowledged append left; and shrink the
window to about a second of what the acceptor has lately taken.
Control: the same loads over the same links, four at a time.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.links import *

FORKS, MEGABYTES, MBIT = 32, 16, 200

own_network()
c = Small("--pageservers", 1)
make_table(c.tenant("t"))
urls = [c.fork(f"t/run-{i}") for i in range(FORKS)]
for url in urls:
    sql(url, "create unlogged table u as select 1 n")
limit_acceptors(c, MBIT)

with ThreadPoolExecutor(4 if CONTROL else FORKS) as pool:
    outcomes = list(pool.map(lambda url: attempt(load, url, MEGABYTES), urls))
failed = [outcome for outcome in outcomes if not outcome[0]]
say(len(failed), "of", FORKS, "loads failed", *failed[:1])
say("nodes that are not up:", [name for name, node in c.refresh().items() if node["state"] != "up"])
emptied = sum(not until(lambda: sql(url, "select count(*) from u"))[0][0] for url in urls)
verdict(failed or emptied, f"{len(failed)} computes were ended, and {emptied} unlogged tables are empty")
