"""Adding a controller whose name sorts first makes a page server's restart hang for the whole `--drain-timeout`, 30
minutes.

Steps: a cluster has one controller, and gets a second. Restart the other nodes one by one, each after `silt upgrade
wait`: the controller, the acceptors, and then a page server. In the control the new controller's name sorts last.

Expected: the page server hands its shard over, and stops within seconds.
Got: it drains until its time is up, which is 40 s here. No log says why, and the older controller shows all nodes
as up.

Cause: a node sends heartbeats only to the controllers that it was started with. Once half of the nodes list the new
one, that leads, by its name (`Roster::is_leader` and `may_lead` in controller/src/cluster/roster.rs). Only the
leader moves a draining server's shards, and it takes this server for down, so it never hears that it is leaving.
The older controller answers that the drain is under way, and does nothing.

Fix to try: let a controller yield to any fit one that has heard more nodes for some seconds. Or let nodes send
heartbeats to every controller in the directory, which would also spare the restarts.
"""

import select

from lib.operators import *

folder, client, peer = scratch("etcd"), f"http://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
urls = {"listen-client": client, "advertise-client": client, "listen-peer": peer, "initial-advertise-peer": peer}
flags = [f"--{name}-urls={url}" for name, url in urls.items()]
spawn(["etcd", "--data-dir", folder + "/data", f"--initial-cluster=default={peer}", *flags], folder + "/log")

c = Small("--controllers", 2, etcd=client, drain_timeout="40s")
new, old = ["controller-1", "controller-2"][:: -1 if CONTROL else 1]
c.cli("node", "stop", new)
until(lambda: c.cli("node", "remove", new)) or unreached("the controller cannot be removed")
c.cli("down")
c.cli("up", "--detach")
c.refresh()
sql(c.tenant("shop"), "create table t as select 1 n")

c.cli("up", "--detach", "--controllers", 2, check=False)
for name in (old, "acceptor-1", "acceptor-2", "acceptor-3", "pageserver-1"):
    until(lambda: c.run("upgrade", "wait", "--timeout", "3s").returncode == 0, 20) or say("the wait fails")
    process, began = os.pidfd_open(c.pid(name)), time.time()
    signal.pidfd_send_signal(process, signal.SIGTERM)
    select.select([process], [], [], 60)[0] or unreached(f"{name} does not stop")
    seconds = round(time.time() - began, 1)
    say(name, "stops in", seconds, "s")
    c.cli("node", "start", name)
    time.sleep(2)
verdict("run out of time" in c.log("pageserver-1"), f"the page server's drain has run out of time after {seconds} s")
