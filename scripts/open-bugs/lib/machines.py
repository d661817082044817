"""Two network namespaces that stand for two machines, and a stock Postgres to compare with. Needs root."""

import atexit
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time

NEAR, FAR, PORT = "10.201.0.1", "10.201.0.2", 5432


def sh(text):
    subprocess.run(text, shell=True, check=True)


def two_machines():
    """Runs this script again in a network of its own, at NEAR. Returns the prefix of a command that runs at FAR."""
    if not os.environ.get("IN_OWN_NETWORK"):
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    holder.stdout.readline()
    there = f"nsenter --net --target {holder.pid}"
    two_machines.holder = holder
    sh(
        f"ip link set lo up && ip link add near type veth peer name far netns {holder.pid} && ip addr add {NEAR}/24 dev"
        f" near && ip link set near up && {there} sh -c 'ip link set lo up && ip addr add {FAR}/24 dev far && ip link"
        " set far up'"
    )
    return there.split()


def far_gateway(c, there, *flags):
    """A further gateway of cluster `c`, at FAR:PORT."""
    os.makedirs(f"{c.dir}/gateway-far", exist_ok=True)
    p = subprocess.Popen(
        [
            *there,
            os.environ["SILT_BIN"],
            "serve",
            "gateway",
            "--name",
            "gateway-far",
            "--dir",
            f"{c.dir}/gateway-far",
            "--secrets",
            f"{c.dir}/secrets",
            "--listen",
            f"{FAR}:7404",
            "--postgres-listen",
            f"{FAR}:{PORT}",
            "--controllers",
            c.nodes["controller-1"]["address"],
            *flags,
        ],
        env=c.env,
        stderr=open(f"{c.dir}/logs/gateway-far.log", "a"),
    )
    atexit.register(lambda: (p.kill(), p.wait()))
    for _ in range(200):
        try:
            socket.create_connection((FAR, PORT), 1).close()
            break
        except OSError:
            time.sleep(0.05)
    time.sleep(1)
    return p


def through(url, host, port):
    """`url` with that one gateway."""
    who, rest = url.split("@")
    return f"{who}@{host}:{port}/" + rest.split("/", 1)[1].split("connect_timeout")[0].rstrip("&?")


def stock(version=15):
    """A stock Postgres with a role and a database `app`. Returns its URL."""
    programs = "/usr/lib/postgresql/15/bin" if version == 15 else f"/opt/silt/postgres/{version}/bin"
    d = tempfile.mkdtemp(prefix="stock-")
    shutil.chown(d, "postgres")
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        port = s.getsockname()[1]

    def run(*a):
        return subprocess.run(
            [f"{programs}/{a[0]}", *a[1:]], user="postgres", cwd=d, check=True, stdout=subprocess.DEVNULL
        )

    run("initdb", "-N", "-A", "trust", "-E", "UTF8", "--locale=C", "-D", f"{d}/data")
    run(
        "pg_ctl",
        "-D",
        f"{d}/data",
        "-l",
        f"{d}/log",
        "-o",
        f"-p {port} -k {d} -c fsync=off -c listen_addresses=127.0.0.1",
        "start",
    )
    atexit.register(lambda: (run("pg_ctl", "-D", f"{d}/data", "-m", "immediate", "stop"), shutil.rmtree(d)))
    run(
        "psql",
        "-h",
        d,
        "-p",
        str(port),
        "-c",
        "create role app login createdb createrole",
        "-c",
        "create database app owner app",
    )
    return f"postgresql://app:x@127.0.0.1:{port}/app"
