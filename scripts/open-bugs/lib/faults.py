"""Small clusters, and faults for them: paused processes, cut links and an S3 that stops."""

import os
import pwd
import re
import socket
import sys

from lib.cluster import *

CONTROL = "control" in sys.argv[1:]


def version(default):
    return int(os.environ.get("PG", default))


def programs(major):
    return "/usr/lib/postgresql/15/bin" if major == 15 else f"/opt/silt/postgres/{major}/bin"


def unreached(why):
    say("never reached the question:", why)
    sys.exit(2)


def one(url, *queries, **more):
    return sql(url, *queries, **more)[0][0]


def session(url):
    return psycopg.connect(url, autocommit=True, connect_timeout=40, prepare_threshold=None)


def until(f, seconds=60, pause=0.2):
    """The first true result of f, or None."""
    end = time.time() + seconds
    while time.time() < end:
        ok, result, _ = attempt(f)
        if ok and result:
            return result
        time.sleep(pause)


def background(f, *a, **k):
    """Begins f. Calling the result waits for (ok, result or error, seconds)."""
    out = []
    t = threading.Thread(target=lambda: out.append(attempt(f, *a, **k)), daemon=True)
    t.start()
    return lambda seconds=200: (t.join(seconds), out[0] if out else (False, "no end", seconds))[1]


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


class Small(Cluster):
    """A cluster that takes little memory."""

    def __init__(s, *flags, **settings):
        super().__init__(*flags, **{"spare_computes": 1, "shared_buffers": "16MiB", **settings})

    def run(s, *a, timeout=280):
        """(exit code, all that it printed)"""
        r = subprocess.run([SILT, *map(str, a)], env=s.env, capture_output=True, text=True, timeout=timeout)
        return r.returncode, (r.stdout + r.stderr).strip()

    def tenant(s, name, major=None):
        s.cli("tenant", "create", name, *(["--postgres", major] if major else []))
        return s.url(name + "/main")

    def admin(s, tb):
        return s.cli("url", tb, "--admin").split()[0]

    def compute(s, tb):
        return s.api("GET", s.b(tb) + "/compute")

    def witnesses(s, name=""):
        return glob.glob("/dev/shm/silt" + re.sub(r"[^A-Za-z0-9]", "-", os.path.realpath(s.dir)) + f"-{name}*")

    def close(s):
        super().close()
        for path in s.witnesses():
            os.remove(path)


def descendants(pid):
    parents = {}
    for path in glob.glob("/proc/[0-9]*/stat"):
        try:
            parents[int(path.split("/")[2])] = int(open(path).read().rsplit(")", 1)[1].split()[1])
        except OSError:
            pass
    found, more = [], [pid]
    while more:
        more = [child for child, parent in parents.items() if parent in more]
        found += more
    return found


def title(pid):
    try:
        return open(f"/proc/{pid}/cmdline").read().replace("\0", " ").strip()
    except OSError:
        return ""


def own_network():
    """Runs this script again in a network of its own. Needs root."""
    if "IN_OWN_NETWORK" not in os.environ:
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Links:
    """Restarts the named nodes, each in a group of its own, by which the firewall of `own_network` tells them apart."""

    def __init__(s, c, *names):
        assert "IN_OWN_NETWORK" in os.environ
        s.c, s.group = c, {name: 62000 + i for i, name in enumerate(names)}
        for name in names:
            c.kill(name)
            s.start(name)
        atexit.register(s.mend)

    def start(s, name):
        subprocess.run([SILT, "node", "start", name], env=s.c.env, group=s.group[name], check=True, capture_output=True)
        s.c.refresh()

    def cut(s, *pairs):
        """Drops what the first of each pair sends to the port of the second."""
        rules = "".join(
            f"meta skgid {s.group[a]} meta l4proto {{ tcp, udp }} "
            f"th dport {s.c.nodes[b]['address'].rsplit(':', 1)[1]} drop; "
            for a, b in pairs
        )
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table ip cut {{ chain c {{ type filter hook output priority 0; {rules}}}; }}",
            text=True,
            check=True,
        )

    def mend(s):
        subprocess.run("nft delete table ip cut".split(), capture_output=True)


class Stock:
    """A stock Postgres on loopback that trusts everybody. It has a database `shop`, and a role that only reads."""

    def __init__(s, major=17):
        s.bin, s.dir, s.port = programs(major), tempfile.mkdtemp(prefix="stock-"), free_port()
        user = pwd.getpwnam("postgres") if os.getuid() == 0 else pwd.getpwuid(os.getuid())
        s.ids = dict(user=user.pw_uid, group=user.pw_gid, extra_groups=[]) if os.getuid() == 0 else {}
        s.data = s.dir + "/data"
        os.chmod(s.dir, 0o755)
        os.chown(s.dir, user.pw_uid, user.pw_gid)
        atexit.register(lambda: (s.stop("immediate", check=False), shutil.rmtree(s.dir, ignore_errors=True)))
        s.run("initdb", "-N", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale=C.UTF-8", s.data)
        s.start()
        sql(s.url("postgres"), "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data", "CREATE DATABASE shop")
        s.owner, s.reader = s.url("shop"), s.url("shop", "reader")

    def url(s, database, user="postgres"):
        return f"postgresql://{user}@127.0.0.1:{s.port}/{database}"

    def run(s, program, *a, check=True):
        subprocess.run([f"{s.bin}/{program}", *a], capture_output=True, cwd=s.dir, check=check, **s.ids)

    def start(s):
        s.run(
            "pg_ctl",
            "start",
            "-w",
            "-D",
            s.data,
            "-l",
            s.dir + "/log",
            "-o",
            f"-p {s.port} -k {s.dir} -c listen_addresses=127.0.0.1 -c fsync=off -c shared_buffers=16MB",
        )

    def stop(s, mode="fast", check=True):
        s.run("pg_ctl", "stop", "-w", "-m", mode, "-D", s.data, check=check)

    def rules(s, text):
        open(s.dir + "/masking.toml", "w").write(text)
        return s.dir + "/masking.toml"


def pid_of(c, tb, name):
    """A child of the branch's postmaster."""
    return next(pid for pid in descendants(c.compute(tb)["pid"]) if name in title(pid))


def hold(c, pid):
    c.paused.add(pid)
    os.kill(pid, signal.SIGSTOP)


def release(c, pid):
    c.paused.discard(pid)
    attempt(os.kill, pid, signal.SIGCONT)


class S3:
    """The project's test server. Clusters that are made after it use it with object_store=S3.URL."""

    URL = "s3://silt/c"

    def __init__(s):
        s.dir, s.port = tempfile.mkdtemp(prefix="s3-"), free_port()
        os.mkdir(s.dir + "/data")
        s.start()
        atexit.register(lambda: (s.stop(), shutil.rmtree(s.dir, ignore_errors=True)))
        os.environ.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{s.port}",
            AWS_ALLOW_HTTP="true",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="silt-test",
            AWS_SECRET_ACCESS_KEY="silt-test",
        )

    def start(s):
        s.process = subprocess.Popen(
            [os.path.dirname(SILT) + "/silt-test-s3", s.dir + "/data", "--listen", f"127.0.0.1:{s.port}"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        until(lambda: socket.create_connection(("127.0.0.1", s.port)).close() is None) or unreached("S3 does not start")

    def stop(s):
        s.process.kill()
        s.process.wait()
