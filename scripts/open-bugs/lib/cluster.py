"""Shared by these reproductions: a private cluster, and ways to break it."""

import atexit
import glob
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import uuid
import psycopg

SILT = os.environ["SILT_BIN"]
T0 = time.time()


def say(*a):
    print(f"[{time.time()-T0:6.1f}]", *a, flush=True)


class ApiError(Exception):
    pass


class Cluster:
    """A private cluster in a new directory, removed at exit unless KEEP=1."""

    def __init__(s, *flags, before=None, **settings):
        s.dir = tempfile.mkdtemp(prefix=os.path.basename(sys.argv[0])[:-3] + "-")
        os.chmod(s.dir, 0o755)
        s.env = {k: v for k, v in os.environ.items() if not k.startswith("SILT_")}
        s.env.update({"SILT_" + k.upper(): str(v) for k, v in settings.items()}, SILT_DIR=s.dir)
        s.paused, s.mounts = set(), []
        atexit.register(s.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        if before:
            before(s)
        s.cli("up", "--detach", *flags)
        s.refresh()
        s.token = open(s.dir + "/secrets/operator.token").read().strip()

    def close(s):
        for p in s.paused:
            try:
                os.kill(p, signal.SIGCONT)
            except OSError:
                pass
        s.cli("down", check=False)
        for m in reversed(s.mounts):
            subprocess.run(["umount", "-l", m], capture_output=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(s.dir, ignore_errors=True)

    def cli(s, *a, check=True, timeout=300):
        r = subprocess.run([SILT, *map(str, a)], env=s.env, capture_output=True, text=True, timeout=timeout)
        if check and r.returncode:
            raise ApiError(f"silt {a}: {r.stderr.strip()}")
        return (r.stdout + r.stderr).strip()

    def refresh(s):
        st = json.loads(s.cli("status", "--json"))
        s.base = urllib.parse.urlparse(st["url"]).netloc
        s.nodes = {n["name"]: n for n in st["nodes"]}
        return s.nodes

    def api(s, method, path, body=None, timeout=120, key=None):
        h = http.client.HTTPConnection(s.base, timeout=timeout)
        try:
            h.request(
                method,
                "/v1" + path,
                json.dumps(body) if body is not None else None,
                {
                    "Authorization": "Bearer " + s.token,
                    "Content-Type": "application/json",
                    **({"Idempotency-Key": key} if key else {}),
                },
            )
            r = h.getresponse()
            d = r.read()
        except (OSError, http.client.HTTPException) as e:
            raise ApiError(f"no answer: {e!r}")
        finally:
            h.close()
        if r.status >= 300:
            raise ApiError(f"{r.status} {d.decode()[:600]}")
        return json.loads(d) if d else None

    def b(s, tb):
        t, b = tb.split("/")
        return f"/tenants/{t}/branches/{b}"

    def tenant(s, t, **kw):
        s.api("POST", "/tenants", {"name": t, **kw})
        return s.url(t + "/main")

    def fork(s, tb, parent="main", **kw):
        t, b = tb.split("/")
        return s.api("POST", f"/tenants/{t}/branches", {"name": b, "from": parent, **kw})["url"]

    def url(s, tb, at=None):
        return s.api("GET", s.b(tb) + "/url" + ("?at=" + urllib.parse.quote(at) if at else ""))["url"]

    def lsn(s, tb):
        return s.api("GET", s.b(tb) + "/lsn")["lsn"]

    def do(s, tb, verb, body=None, **kw):
        return s.api("POST", s.b(tb) + "/" + verb, body or {}, **kw)

    def delete(s, tb):
        return s.api("DELETE", s.b(tb))

    def timeline(s, tb):
        return s.api("GET", s.b(tb))["timeline"]

    def home(s, tb):
        return f"{s.dir}/objects/tenants/{s.api('GET', '/tenants/' + tb.split('/')[0])['id']}/{s.timeline(tb)}"

    def pid(s, n):
        return s.nodes[n]["pid"]

    def kill(s, *ns):
        for n in ns:
            s.paused.discard(s.pid(n))
            s.cli("node", "stop", n, "--kill")

    def start(s, *ns):
        for n in ns:
            s.cli("node", "start", n)
        s.refresh()

    def wipe(s, n):
        # A killed host's sandboxes go on removing their own files for a moment.
        for _ in range(50):
            shutil.rmtree(f"{s.dir}/{n}", ignore_errors=True)
            if not os.path.exists(f"{s.dir}/{n}"):
                break
            time.sleep(0.1)
        os.mkdir(f"{s.dir}/{n}")

    def pause(s, n):
        s.paused.add(s.pid(n))
        os.kill(s.pid(n), signal.SIGSTOP)

    def resume(s, n):
        s.paused.discard(s.pid(n))
        os.kill(s.pid(n), signal.SIGCONT)

    def tmpfs(s, name, size):
        p = f"{s.dir}/{name}"
        os.makedirs(p, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=755", "tmpfs", p], check=True)
        s.mounts.append(p)

    def log(s, n):
        return open(f"{s.dir}/logs/{n}.log", errors="replace").read()


def sql(url, *qs, timeout=40):
    with psycopg.connect(url, autocommit=True, connect_timeout=timeout) as c:
        for q in qs:
            cur = c.execute(q)
        return cur.fetchall() if cur.description else None


def attempt(f, *a, **k):
    """(ok, result or error, seconds)"""
    t = time.time()
    try:
        return True, f(*a, **k), round(time.time() - t, 2)
    except Exception as e:
        return False, " ".join(str(e).split())[:500], round(time.time() - t, 2)


def freeze(s, name, on=True):
    p = f"{s.dir}/{name}"
    assert os.path.ismount(p)
    if on:
        atexit.register(freeze, s, name, False)
    subprocess.run(["fsfreeze", "-f" if on else "-u", p], capture_output=True)


def each(f, xs):
    """f over xs, side by side."""
    out = {}
    ts = [threading.Thread(target=lambda x=x: out.update({x: f(x)})) for x in xs]
    [t.start() for t in ts]
    [t.join() for t in ts]
    return [out[x] for x in xs]


sys.excepthook = lambda *e: (
    sys.__excepthook__(*e),
    atexit._run_exitfuncs(),
    os._exit(2),
)  # 1 = the bug shows, 2 = the script broke


def verdict(bug, text):
    say("BUG: " + text if bug else "ok: not shown")
    sys.exit(int(bool(bug)))
