"""An orderly stop of every node, as for a backup, empties the unlogged tables of all awake branches, and no document
warns of it.

Steps: a branch has unlogged rows that a clean stop has saved once, and gets one more. Send SIGTERM to every node,
as `systemctl stop` on all machines does, wait until all have ended, and start them. The control stops the hosts
first.

Expected: all rows, as after `silt down`, or after a stop of stock Postgres's service.
Got: an empty table. Every node has ended by itself, and no command has failed.

Cause: only `silt down` (`LocalCluster::stop`) knows that hosts must go first. In `when_asked` in
silt/src/serve/stop.rs an acceptor stops at once, since "its peers are a quorum without it". The host then has
nobody to save the rows to.

Fix to try: at SIGTERM let an acceptor wait, for a bounded time, while it has a writer whose host is leaving. At the
least, give the order (gateways and compute hosts first, and wait for them) wherever a document says to stop every
node.
"""

import select

from lib.faults import *

c = Small("--compute-hosts", 2, drain_pause="1s")
url = c.tenant("shop")
sql(url, "create unlogged table u as select generate_series(1, 20000) n")
c.cli("compute", "stop", "shop/main")
sql(url, "insert into u values (0)")
time.sleep(1)


def stop(names):
    processes = [os.pidfd_open(c.pid(name)) for name in names]
    for process in processes:
        signal.pidfd_send_signal(process, signal.SIGTERM)
    for process in processes:
        select.select([process], [], [], 60)[0] or unreached("a node does not stop")


hosts = [name for name in c.nodes if name.startswith("compute")]
if CONTROL:
    stop(hosts)
stop([name for name in c.nodes if not CONTROL or name not in hosts])
say(*(line for name in hosts for line in c.log(name).splitlines() if "crash" in line))
c.cli("up", "--detach")
rows = until(lambda: sql(url, "select count(*) from u")) or unreached("the branch does not start")
verdict(rows != [(20001,)], f"the table has {rows[0][0]} of its 20001 rows")
