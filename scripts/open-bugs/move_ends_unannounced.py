"""A controller restarts during a drain. The node then shows as drained, but for up to 15 s writers still count on it.

Steps: four acceptors, and 8 branches with an open session each. One acceptor is drained. The controller is killed
as the first logs finish their move, and is started again. (etcd's replies are 0.1 s late meanwhile, only to make
that moment easy to hit.) Once the node shows as drained, it is stopped. Then each of the three others is stopped in
turn, while every session commits.
Expected: every commit succeeds, since two of each branch's three acceptors run.
Got: commits fail after 10 s with "no majority of acceptors", and their computes are discarded with all sessions.
Cause: crates/controller/src/cluster/memberships.rs:65 tells acceptors the final membership once, after the
catalog's commit. If that is missed, the task that repeats the move finds `Step::Rest` (line 56), and tells nobody.
Acceptors and the writer stay on the joint membership, which needs both of the old members that are left. Only an
acceptor's next report mends that (crates/acceptor/src/background/reports.rs:24), after up to 15 s, which is longer
than a commit waits.
Control: the controller is killed and started after the drain has ended.
"""

import os
import sys
from lib.cluster import *
import queue
import socket

control = sys.argv[1:] == ["control"]


def until(f, what, seconds=90, pause=0.2):
    end = time.time() + seconds
    while not (r := attempt(f))[0] or not r[1]:
        if time.time() > end:
            raise RuntimeError(f"{what}: {r}")
        time.sleep(pause)


def background(f, *a):
    threading.Thread(target=attempt, args=[f, *a], daemon=True).start()


def free_url():
    with socket.create_server(("127.0.0.1", 0)) as s:
        return f"http://127.0.0.1:{s.getsockname()[1]}"


home, clients, peers = tempfile.mkdtemp(), free_url(), free_url()
atexit.register(shutil.rmtree, home, True)
etcd = subprocess.Popen(
    [
        "etcd",
        "--data-dir",
        home,
        "--listen-client-urls",
        clients,
        "--advertise-client-urls",
        clients,
        "--listen-peer-urls",
        peers,
        "--initial-advertise-peer-urls",
        peers,
        "--initial-cluster",
        "default=" + peers,
    ],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
atexit.register(etcd.kill)


def dial():
    return socket.create_connection(("127.0.0.1", int(clients.rsplit(":", 1)[1])))


until(dial, "etcd")
listener, delay = socket.create_server(("127.0.0.1", 0)), 0


def relay(source, sink, is_reply):
    waiting = queue.Queue()

    def send():
        for due, data in iter(waiting.get, None):
            time.sleep(max(due - time.time(), 0))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(send)
    try:
        while data := source.recv(65536):
            waiting.put((time.time() + delay * is_reply, data))
    finally:
        waiting.put(None)


def accept():
    while True:
        near, far = listener.accept()[0], dial()
        background(relay, near, far, False)
        background(relay, far, near, True)


background(accept)

c = Cluster(
    "--acceptors", "4", etcd=f"http://127.0.0.1:{listener.getsockname()[1]}", shared_buffers="2MiB", spare_memory="1MiB"
)


def drained():
    return any((n["name"], n["state"]) == ("acceptor-1", "drained") for n in c.api("GET", "/nodes")["nodes"])


sql(c.tenant("shop"), "create table t (x int)")
c.do("shop/main", "compute/stop")
sessions = each(lambda n: psycopg.connect(c.fork(f"shop/b{n}"), autocommit=True), range(8))


def commit():
    return {
        n: r[1]
        for n, r in enumerate(each(lambda s: attempt(s.execute, "insert into t values (1)"), sessions))
        if not r[0]
    }


if commit():
    raise RuntimeError("commits fail before any fault")
timelines = [c.timeline(f"shop/b{n}") for n in range(8)]
time.sleep(14.5)
delay = 0.1  # Acceptors report a log every 15 s, so the move ends just after a report.
background(c.api, "POST", "/nodes/acceptor-1/drain", {})
# A move's ending is put in object storage just before the catalog's commit.
until(
    lambda: any(glob.glob(f"{c.dir}/objects/later-members/*/{t}/*") for t in timelines),
    "the end of a move",
    pause=0.005,
)
time.sleep(0.05)
if control:
    until(drained, "the drain")
    time.sleep(2)
os.kill(c.pid("controller-1"), signal.SIGKILL)
delay = 0
time.sleep(0.2)
c.start("controller-1")
until(drained, "the drain")
c.cli("node", "stop", "acceptor-1")
say(
    "moves that ended unannounced:",
    sum(
        f"moved a log timeline={t}" not in c.log("controller-1")
        for t in timelines
        if glob.glob(f"{c.dir}/objects/later-members/*/{t}/*")
    ),
)
if commit():
    raise RuntimeError("commits fail with all three acceptors up")
for name in "acceptor-2", "acceptor-3", "acceptor-4":
    c.cli("node", "stop", name)
    began, failed = time.time(), commit()
    say(
        f"with {name} stopped, {len(failed)} of 8 commits fail, in {time.time() - began:.1f} s",
        list(failed.values())[:1],
    )
    if failed:
        break
    c.start(name)
    time.sleep(2)
verdict(failed, f"{len(failed)} commits failed with one of three acceptors stopped")
