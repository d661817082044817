"""Further nodes, and a stock Postgres on an export."""

import sys

from lib.operators import *


def objects(c):
    return sorted(os.path.join(d, f) for d, _, fs in os.walk(c.dir + "/objects") for f in fs)


def now():
    import datetime

    return datetime.datetime.now(datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def serve(c, role, name, dir, **settings):
    """Starts one more node with `silt serve`, as the systemd unit does."""
    env = {k: v for k, v in c.env.items() if k != "SILT_DIR"}
    controllers = ",".join(n["address"] for n in c.nodes.values() if n["role"] == "controller")
    env.update(SILT_PLAINTEXT="true", SILT_CONTROLLERS=controllers, SILT_LISTEN=f"127.0.0.1:{free_port()}")
    env.setdefault("SILT_OBJECT_STORE", c.dir + "/objects")
    env.update({"SILT_" + k.upper(): str(v) for k, v in settings.items()})
    return spawn(
        [SILT, "serve", role, "--name", name, "--dir", f"{c.dir}/{dir}", "--secrets", c.dir + "/secrets"],
        f"{c.dir}/logs/{name}@{dir}.log",
        env=env,
    )


def states(c):
    return {n["name"]: n["state"] for n in c.api("GET", "/nodes")["nodes"]}


class Stock:
    """Stock Postgres on an exported directory, on a socket of its own."""

    def __init__(s, dir, bin="/usr/lib/postgresql/15/bin"):
        s.dir, s.bin = dir, bin

    def ctl(s, *a):
        return subprocess.run(
            [s.bin + "/pg_ctl", "-D", s.dir, *a], user="postgres", cwd="/", capture_output=True, text=True
        )

    def __enter__(s):
        if s.ctl("start", "-l", s.dir + "/log", "-o", f"-c listen_addresses= -k {s.dir} -c fsync=off").returncode:
            raise ApiError("no start: " + open(s.dir + "/log").read()[-600:])
        return s

    def url(s, db="app"):
        return f"host={s.dir} user=admin dbname={db}"

    def __exit__(s, *e):
        s.ctl("stop", "-m", "immediate")
