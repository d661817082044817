"""A stock Postgres in a new directory, to compare with or to import from. PG=16 picks the version."""

import atexit
import os
import shutil
import socket
import subprocess
import tempfile

VERSION = int(os.environ.get("PG", 17))
BIN = "/usr/lib/postgresql/15/bin" if VERSION == 15 else f"/opt/silt/postgres/{VERSION}/bin"
AS = {"user": "postgres", "group": "postgres", "extra_groups": []} if os.getuid() == 0 else {}


def tool(name, *a):
    r = subprocess.run([f"{BIN}/{name}", *map(str, a)], capture_output=True, text=True, cwd="/", **AS)
    if r.returncode:
        raise RuntimeError(f"{name}: {r.stdout} {r.stderr}")
    return r.stdout


class Stock:
    def __init__(s, *settings, standby_of=None):
        s.top = tempfile.mkdtemp(prefix="stock-")
        os.chmod(s.top, 0o755)
        s.dir = s.top + "/data"
        if AS:
            shutil.chown(s.top, "postgres", "postgres")
        atexit.register(s.close)
        with socket.socket() as free:
            free.bind(("127.0.0.1", 0))
            s.port = free.getsockname()[1]
        s.url = f"postgresql://postgres@127.0.0.1:{s.port}/postgres"
        if standby_of:
            tool("pg_basebackup", "-d", standby_of.url, "-D", s.dir, "-R", "-c", "fast", "--no-sync")
        else:
            tool(
                "initdb",
                "-D",
                s.dir,
                "-U",
                "postgres",
                "--no-sync",
                "--locale=C.UTF-8",
                *["--no-data-checksums"] * (VERSION >= 18),
            )
        own = [f"port={s.port}", "listen_addresses='127.0.0.1'", "unix_socket_directories=''", "fsync=off"]
        open(s.dir + "/postgresql.conf", "a").write("\n".join([*own, *settings, ""]))
        s.start()

    def start(s):
        tool("pg_ctl", "-D", s.dir, "-l", s.top + "/log", "-w", "start")

    def stop(s, mode="fast"):
        tool("pg_ctl", "-D", s.dir, "-m", mode, "-w", "stop")

    def close(s):
        if os.path.exists(s.dir + "/postmaster.pid"):
            try:
                s.stop("immediate")
            except RuntimeError:
                pass
        shutil.rmtree(s.top, ignore_errors=True)
