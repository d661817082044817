"""A pipeline waits for a quorum after each statement if its gateway is on another machine.

Steps: start a second gateway in a network namespace of its own. Through it, send 20 pipelines of 10 statements,
each statement with its own Sync, and read the compute's count of waits for a quorum. `control` uses the gateway
beside the host.
Expected: one round for each pipeline. Got: ten, one after the other. Row locks are held through all of them.
Cause: for such a session the host writes the startup packet to the backend's socket
(crates/compute/src/host/attach.rs:42), and does not put it in `startup_packet`. So
crates/preload/src/session/mod.rs:164 gives it to `Requests::follow`, which takes its length for a type and a
length. The parser is then out of step with the client, and sees no further request. Needs root, for the namespaces.
"""

import os
import sys

if not os.environ.get("HAS_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, HAS_OWN_NETWORK="1"))
import base64
import hashlib
import hmac
import socket
import ssl
import struct
from lib.cluster import *

NEAR, FAR, PIPELINES, STATEMENTS = "10.9.0.1", "10.9.0.2", 20, 10


def sh(line):
    subprocess.run(line, shell=True, check=True)


machine = subprocess.Popen(["unshare", "--net", "sleep", "600"])
atexit.register(machine.kill)
time.sleep(1)
enter = f"nsenter --target {machine.pid} --net"
sh(
    f"ip link set lo up && ip link add v0 type veth peer name v1 netns {machine.pid} && ip addr add {NEAR}/24 dev v0 &&"
    " ip link set v0 up"
)
sh(f"{enter} sh -c 'ip link set lo up && ip addr add {FAR}/24 dev v1 && ip link set v1 up'")
c = Cluster("--tls", "--address", NEAR, spare_computes=1)
c.cli("tenant", "create", "t")
url = urllib.parse.urlparse(c.cli("url", "t/main").split()[0])
address = url.hostname, url.port
if "control" not in sys.argv:
    gateway = subprocess.Popen(
        [
            *enter.split(),
            SILT,
            "serve",
            "gateway",
            "--name",
            "gateway-2",
            "--dir",
            c.dir + "/far",
            "--secrets",
            c.dir + "/secrets",
            "--controllers",
            c.nodes["controller-1"]["address"],
            "--listen",
            FAR + ":7000",
            "--postgres-listen",
            FAR + ":5432",
        ],
        env={"PATH": os.environ["PATH"]},
        stderr=subprocess.DEVNULL,
    )
    atexit.register(gateway.kill)
    address = FAR, 5432
    time.sleep(4)


def message(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


raw = socket.create_connection(address, 60)
raw.sendall(struct.pack("!II", 8, 80877103))
assert raw.recv(1) == b"S"
context = ssl.create_default_context()
context.check_hostname = False
context.verify_mode = ssl.CERT_NONE
s = context.wrap_socket(raw)
replies = s.makefile("rb")


def until(wanted):
    while True:
        kind, length = struct.unpack("!cI", replies.read(5))
        body = replies.read(length - 4)
        assert kind != b"E", body
        if kind == wanted:
            return body


start = f"user\0{url.username}\0database\0app\0\0".encode()
s.sendall(struct.pack("!II", len(start) + 8, 3 << 16) + start)
until(b"R")
first = b"n=,r=" + base64.b64encode(os.urandom(18))
s.sendall(message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first))
challenge = until(b"R")[4:]
field = dict(part.split(b"=", 1) for part in challenge.split(b","))
key = hmac.digest(
    hashlib.pbkdf2_hmac("sha256", url.password.encode(), base64.b64decode(field[b"s"]), int(field[b"i"])),
    b"Client Key",
    "sha256",
)
last = b"c=biws,r=" + field[b"r"]
signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, challenge, last]), "sha256")
s.sendall(message(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))))
until(b"Z")
statement = message(b"P", b"\0select 1\0\0\0") + message(b"B", bytes(8)) + message(b"E", bytes(5)) + message(b"S")


def rounds():
    return json.loads(c.cli("compute", "show", "t/main", "--json"))["timing"]["quorum_rounds"]["count"]


before = rounds()
for _ in range(PIPELINES):
    s.sendall(statement * STATEMENTS)
    for _ in range(STATEMENTS):
        until(b"Z")
each_pipeline = (rounds() - before) / PIPELINES
say("rounds for each pipeline:", each_pipeline)
verdict(each_pipeline > STATEMENTS * 0.7, f"a pipeline of {STATEMENTS} statements waited for {each_pipeline} rounds")
