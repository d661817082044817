"""Further nodes, damage to objects, a stock Postgres on an export, and Prometheus."""

import sys

from lib.operators import *


def objects(c):
    return sorted(os.path.join(d, f) for d, _, fs in os.walk(c.dir + "/objects") for f in fs)


def flip(path):
    data = bytearray(open(path, "rb").read())
    data[len(data) // 2] ^= 1
    open(path, "wb").write(data)


def now():
    import datetime

    return datetime.datetime.now(datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def cold(c):
    """Restarts the cluster with empty caches."""
    c.cli("down")
    [c.wipe(n) for n in c.nodes if n.startswith(("pageserver", "compute"))]
    c.cli("up", "--detach")
    c.refresh()


def command_of(c, n):
    """The command line that `silt up` gave to one of this cluster's nodes."""
    return open(f"/proc/{c.pid(n)}/cmdline").read().split("\0")[:-1]


def environment_of(c, n):
    """The SILT_* settings that `silt up` gave to one of this cluster's nodes."""
    return {
        k: v
        for k, _, v in (it.partition("=") for it in open(f"/proc/{c.pid(n)}/environ").read().split("\0"))
        if k.startswith("SILT_")
    }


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


class Prometheus:
    """A real Prometheus with deploy/alerts.yml as it stands, which scrapes every node."""

    def __init__(s, c):
        rules = os.path.join(os.path.dirname(__file__), "../../../deploy/alerts.yml")
        d, s.port = scratch("prometheus"), free_port()
        targets = [n["monitor_url"].removeprefix("http://") for n in c.refresh().values()]
        json.dump(
            {
                "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
                "rule_files": [os.path.abspath(rules)],
                "scrape_configs": [{
                    "job_name": "silt",
                    "authorization": {"credentials_file": c.dir + "/secrets/monitor.token"},
                    "static_configs": [{"targets": targets}],
                }],
            },
            open(d + "/p.yml", "w"),
        )
        spawn(
            [
                "prometheus",
                f"--config.file={d}/p.yml",
                f"--storage.tsdb.path={d}/data",
                f"--web.listen-address=127.0.0.1:{s.port}",
            ],
            d + "/log",
        )
        until(lambda: len(s.get("query?query=silt_node_serving")["result"]) == len(targets)) or unreached(
            "Prometheus scrapes nothing"
        )

    def get(s, path):
        h = http.client.HTTPConnection("127.0.0.1", s.port, timeout=10)
        h.request("GET", "/api/v1/" + path)
        return json.load(h.getresponse())["data"]

    def alerts(s):
        return sorted({(it["labels"]["alertname"], it["state"]) for it in s.get("alerts")["alerts"]})

    def firing(s):
        return [name for name, state in s.alerts() if state == "firing"]
