"""Small clusters for these scripts, with one controller or with two over etcd."""

import datetime
import os
import socket
import sys
from lib.cluster import *

CONTROL = "control" in sys.argv


def unreached(why):
    say("the question was not reached:", why)
    sys.exit(2)


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def until(f, seconds=60, step=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if value := f():
            return value
        time.sleep(step)


def stamp(ahead=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=ahead)).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


def moment(gap=0.5):
    """A time with nothing near it."""
    time.sleep(gap)
    t = stamp()
    time.sleep(gap)
    return t


def etcd(members=3):
    """Starts etcd on loopback, and returns its client URLs."""
    d = tempfile.mkdtemp(prefix="etcd-")
    atexit.register(shutil.rmtree, d, True)
    clients, peers = ([f"http://127.0.0.1:{free_port()}" for _ in range(members)] for _ in "cp")
    for i in range(members):
        p = subprocess.Popen(
            [
                "etcd",
                "--name",
                f"m{i}",
                "--data-dir",
                f"{d}/m{i}",
                "--listen-client-urls",
                clients[i],
                "--advertise-client-urls",
                clients[i],
                "--listen-peer-urls",
                peers[i],
                "--initial-advertise-peer-urls",
                peers[i],
                "--pre-vote",
                "--initial-cluster",
                ",".join(f"m{j}={peers[j]}" for j in range(members)),
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        atexit.register(lambda p=p: (p.kill(), p.wait()))
    health = ["etcdctl", "--endpoints", ",".join(clients), "endpoint", "health"]
    until(
        lambda: subprocess.run(health, capture_output=True, env={**os.environ, "ETCDCTL_API": "3"}).returncode == 0
    ) or unreached("no etcd")
    return ",".join(clients)


class Small(Cluster):
    def __init__(s, *flags, **settings):
        super().__init__(*flags, **{"spare_computes": 1, "shared_buffers": "16MiB", **settings})

    def refresh(s):
        st = json.loads(subprocess.run([SILT, "status", "--json"], env=s.env, capture_output=True, text=True).stdout)
        s.bases = [urllib.parse.urlparse(u).netloc for u in st["url"].split(",")]
        s.base = s.bases[0]
        s.nodes = {n["name"]: n for n in st["nodes"]}
        return s.nodes

    def ask(s, method, path, body=None, key=None, token=None, via=0, timeout=60):
        """(status, reply) of one request to one controller. The status is 0 if there is no answer."""
        h = http.client.HTTPConnection(s.bases[via], timeout=timeout)
        try:
            h.request(
                method,
                "/v1" + path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + (token or s.token), **({"Idempotency-Key": key} if key else {})},
            )
            r = h.getresponse()
            return r.status, json.loads(r.read() or "null")
        except (OSError, http.client.HTTPException) as e:
            return 0, {"message": repr(e)}
        finally:
            h.close()
