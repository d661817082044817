"""A branch within the limits on ancestors and on shards starts slowly, or not at all, once one page server has all its
shards.

Steps: two page servers with default settings, and a tenant of 64 shards. Each of 550 branches gets one row, is
forked, and is deleted; restores make the same chain. One page server is then killed, and the last branch is woken
twice. The control has 8 shards. It takes two to five minutes.
Expected: the branch starts on the other page server, and has its rows. The second start finds its timelines open.
Got: the second start opens about 16,000 timelines again, as the page server's debug log shows, and takes 13 s to 54
s. With room for all (--timelines-max 100000) it opens none, and takes 0.3 s. The verdict rests on that count. The
first start's time says little: it took from 8 s to 77 s with the machine's load, and 75 s with room for all on a
busy machine. The times that follow are from a machine that was short of CPU. With 450 ancestors, twice no start
ended in 90 s. With one page server from the beginning and no fault, a start took 0.3 s up to 312 ancestors, 5 s at
315, 13 s at 320 and 34 s at 323. So two page servers carry 625, and nothing warns of this.
Cause: each shard opens every ancestor that wrote. Each of those takes one of the server's 20,000 places
(--timelines-max), and cannot leave while a child is open (crates/pageserver/src/open_timelines.rs, `slot`). Once
shards times ancestors exceed the places, the shards of one compute evict each other, or get `Busy` and begin again.
Fix: count only timelines that have no open child, since an uploaded ancestor costs only its manifest; or refuse the
fork, and document the limit on the product of the two.
"""

from lib.faults import *

DEPTH, SHARDS = 550, 8 if CONTROL else 64
c = Small(page_cache="256MiB", log="info,silt_pageserver::open_timelines=debug")
c.cli("tenant", "create", "shop", "--shards", SHARDS)
sql(c.url("shop/main"), "create table t(n int)")
parent = "main"
for depth in range(1, DEPTH + 1):
    url = c.fork(f"shop/b{depth}", parent)
    sql(url, f"insert into t values ({depth})")
    if parent != "main":
        c.delete("shop/" + parent)
    parent = f"b{depth}"


def wake():
    attempt(c.cli, "compute", "stop", "shop/" + parent)
    return background(until, lambda: one(url, "select count(*) from t"), 180)(180)


def opens():
    """How often the page server that stays has opened a shard of a timeline."""
    return len(re.findall(r"\bopened\b.*\bingested\b", c.log("pageserver-2")))


before = wake()
say("on two page servers:", before)
if before[1] != DEPTH:
    unreached("it does not start on two page servers either")
c.cli("compute", "stop", "shop/" + parent)
c.kill("pageserver-1")
counts = [opens()]
for _ in range(2):
    after = wake()
    counts.append(opens())
    say("on one:", after, "with", counts[-1] - counts[-2], "opens")
    if after[1] != DEPTH:
        break
counts[0] < counts[1] <= counts[-1] or unreached("the page server's log does not show its opens")
# The first start may have to open everything, but only once.
again = counts[-1] - min(counts[1], counts[0] + SHARDS * (DEPTH + 1))
again > DEPTH or after[1] == DEPTH or unreached("the branch does not start in time, although nothing is opened twice")
verdict(again > DEPTH, f"the branch's shards evict each other, so that {again} timelines are opened again")
