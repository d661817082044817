"""A stock Postgres beside the cluster, and a way to run `silt` that may fail."""

import os
import pwd
import socket
import sys

from lib.cluster import *

CONTROL = "control" in sys.argv[1:]


def unreached(why):
    say("never reached the question:", why)
    sys.exit(2)


class Stock:
    """Trusts everybody on a free port of loopback, and is removed at exit. `data` is a directory to start from."""

    def __init__(s, version, data=None):
        s.bin = "/usr/lib/postgresql/15/bin" if version == 15 else f"/opt/silt/postgres/{version}/bin"
        s.user = pwd.getpwnam("postgres") if os.getuid() == 0 else pwd.getpwuid(os.getuid())
        s.dir = tempfile.mkdtemp(prefix="stock-")
        os.chmod(s.dir, 0o755)
        os.chown(s.dir, s.user.pw_uid, s.user.pw_gid)
        s.data = s.dir + "/data"
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            s.port = probe.getsockname()[1]
        atexit.register(s.close)
        if data:
            data(s.data)
        else:
            s.run("initdb", "-N", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale=C.UTF-8", s.data)
        s.start()

    def run(s, program, *a, check=True):
        ids = dict(user=s.user.pw_uid, group=s.user.pw_gid, extra_groups=[]) if os.getuid() == 0 else {}
        r = subprocess.run([f"{s.bin}/{program}", *a], capture_output=True, text=True, cwd=s.dir, **ids)
        if check and r.returncode:
            raise RuntimeError(f"{program}: {r.stdout}{r.stderr}")
        return r.stdout

    def start(s):
        options = f"-p {s.port} -k {s.dir} -c listen_addresses=127.0.0.1 -c fsync=off"
        s.run("pg_ctl", "start", "-w", "-D", s.data, "-l", s.dir + "/log", "-o", options)

    def stop(s, mode="fast", check=True):
        s.run("pg_ctl", "stop", "-w", "-m", mode, "-D", s.data, check=check)

    def close(s):
        s.stop("immediate", check=False)
        shutil.rmtree(s.dir, ignore_errors=True)

    def url(s, database="postgres", user="postgres"):
        return f"postgresql://{user}@127.0.0.1:{s.port}/{database}"

    def shop(s):
        """Makes a database, and the manual's reading role. Returns the superuser's URL and the reader's."""
        sql(s.url(), "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data", "CREATE DATABASE shop")
        return s.url("shop"), s.url("shop", "reader")


def silt(c, *a):
    """(exit code, all that it printed)"""
    r = subprocess.run([SILT, *map(str, a)], env=c.env, capture_output=True, text=True, timeout=240)
    return r.returncode, (r.stdout + r.stderr).strip()


def admin(c, branch):
    return c.cli("url", branch, "--admin").splitlines()[0]
