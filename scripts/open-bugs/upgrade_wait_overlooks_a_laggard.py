"""`silt upgrade wait` does not wait for an acceptor to fetch the WAL that it missed, so the next restart stops
commits. Needs root.

Steps: the link to acceptor-1 carries 5 MB a second. Stop it with SIGTERM, write 100 MB, and start it. Run `silt
upgrade wait`, stop acceptor-2 as for a reboot, and commit a row. The control lets 40 s pass before it stops
acceptor-2.

Expected: the wait lasts until acceptor-1 has that WAL, and the commit is prompt.
Got: "It is safe to restart one node" after half a second. The commit waits for over 20 s, until the laggard has
caught up. All that time, one running acceptor has the last 100 MB of commits.

Cause: `obstacle` in controller/src/migrations/readiness.rs goes by `timelines_behind`. That counts only the debts
of a suspect start (`catch_up_with_peers` in acceptor/src/background/recovery.rs), and after an orderly stop there
are none.

Fix to try: have each acceptor report how far it is behind the commit positions that its writers and peers have
shown it, and count over a few megabytes as an obstacle.
"""

import select

from lib.faults import *
from lib.layers import noise

own_network()
c = Small("--pageservers", 1, down_after="6s")
url = c.tenant("shop")
sql(url, "create table t (p bytea)")


def stop(name):
    process = os.pidfd_open(c.pid(name))
    signal.pidfd_send_signal(process, signal.SIGTERM)
    select.select([process], [], [], 40)[0] or unreached(f"{name} does not stop")


port = c.nodes["acceptor-1"]["address"].rsplit(":", 1)[1]
subprocess.run("ip link set lo mtu 9000".split(), check=True)
rule = f"tcp dport {port} meta length > 2000 limit rate over 5 mbytes/second burst 1 mbytes drop"
rules = (
    f"table ip slow {{ chain c {{ type filter hook input priority 0; {rule}; {rule.replace('dport', 'sport')}; }}; }}"
)
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

client = session(url)
c.cli("upgrade", "wait")
stop("acceptor-1")
client.execute(f"insert into t select {noise('g')} from generate_series(1, 100000) g")
c.start("acceptor-1")
say(attempt(c.cli, "upgrade", "wait", "--timeout", "90s"))
if CONTROL:
    time.sleep(40)
stop("acceptor-2")
run = background(c.cli, "run", "shop/main", "--", "psql", "-Atc", "select 1")
committed, _, seconds = attempt(client.execute, "insert into t values ('')")
say("a run meanwhile:", run())
verdict(not committed or seconds > 8, f"after a restart that was called safe, a commit took {seconds} s")
