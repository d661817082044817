"""A small cluster, and headless Chromium driven through chromedriver (needs no selenium)."""

import os
import sys
from lib.branches import *


class Browser:
    def __init__(s, c, token=None, base=None, flags=()):
        s.port, d = free_port(), tempfile.mkdtemp(prefix="chromium-")
        atexit.register(shutil.rmtree, d, True)
        p = subprocess.Popen(["chromedriver", f"--port={s.port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        atexit.register(lambda: (p.terminate(), p.wait()))
        s.path = ""
        until(lambda: attempt(s.do, "/status", method="GET")[0]) or unreached("no chromedriver")
        args = (
            "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
            " --disable-component-update --disable-sync --no-proxy-server --window-size=1280,800".split()
        )
        args += [
            "--host-resolver-rules=MAP silt.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            f"--user-data-dir={d}",
            *flags,
        ] + ["--no-sandbox"] * (os.geteuid() == 0)
        s.path = (
            "/session/"
            + s.do(
                "/session",
                {
                    "capabilities": {
                        "alwaysMatch": {"goog:chromeOptions": {"binary": shutil.which("chromium"), "args": args}}
                    }
                },
            )["sessionId"]
        )
        atexit.register(s.do, "", method="DELETE")
        s.home = f"http://{base or c.base}/"
        s.do("/url", {"url": s.home})
        s.type("#token", (token or c.token) + "\n")
        if not token:
            s.the("#search")

    def do(s, path, body=None, method="POST"):
        h = http.client.HTTPConnection("127.0.0.1", s.port, timeout=90)
        h.request(method, s.path + path, json.dumps(body or {}) if method == "POST" else None)
        r = h.getresponse()
        v = json.loads(r.read())["value"]
        h.close()
        if r.status != 200:
            raise RuntimeError(v["message"])
        return v

    def js(s, code):
        return s.do("/execute/sync", {"script": "return " + code, "args": []})

    def the(s, css):
        return (
            until(lambda: s.do("/elements", {"using": "css selector", "value": css}), 30, 0.05)
            or unreached("no " + css)
        )[0]

    def on(s, css, verb, body=None):
        return s.do(f"/element/{[*s.the(css).values()][0]}/{verb}", body)

    def click(s, css):
        s.on(css, "click")

    def type(s, css, text):
        s.on(css, "clear")
        s.on(css, "value", {"text": text})

    def mouse(s, x, y, clicks=1):
        press = [{"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}]
        s.do(
            "/actions",
            {
                "actions": [{
                    "type": "pointer",
                    "id": "m",
                    "actions": [{"type": "pointerMove", "x": int(x), "y": int(y)}] + press * clicks,
                }]
            },
        )

    def box(s, css):
        s.the(css)
        return s.js(f"document.querySelector({css!r}).getBoundingClientRect().toJSON()")

    def pick(s, branch, share=None):
        """Clicks a branch's name, or its row at that share of the time axis."""
        r = s.box(f"[data-branch='{branch}']")
        s.mouse(r["x"] + (30 if share is None else 230 + (r["width"] - 280) * share), r["y"] + 13)

    def value(s, css):
        return s.js(f"(e => e.hidden ? '' : e.value ?? e.textContent)(document.querySelector({css!r}))")

    def marked(s):
        return s.js("document.querySelector('.row.chosen')?.dataset.branch")

    def rows(s):
        return s.js("[...document.querySelectorAll('tbody tr')].map(r => [...r.cells].map(c => c.innerText))")

    def text(s):
        return s.js("document.body.innerText")

    def open(s, tenant):
        s.click(f"a[href='#/tenants/{tenant}']")
        s.the("[data-branch]")

    def clipboard(s):
        s.do("/permissions", {"descriptor": {"name": "clipboard-read"}, "state": "granted"})
        return s.js("navigator.clipboard.readText()")

    def photo(s, path):
        import base64

        open(path, "wb").write(base64.b64decode(s.do("/screenshot", method="GET")))


def user(url):
    return urllib.parse.urlsplit(url).username


def etcd_with_pids(members):
    """(URLs, process ids) of an etcd of our own."""
    urls = etcd(members)
    kids = open(f"/proc/self/task/{os.getpid()}/children").read().split()
    return urls, [int(k) for k in kids if open(f"/proc/{k}/comm").read().strip() == "etcd"]
