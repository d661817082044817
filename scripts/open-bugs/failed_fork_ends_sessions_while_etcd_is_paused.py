"""While etcd is paused, forks that are never made end another tenant's sessions, which cannot come back until etcd
does.

Steps: a host of six places runs `main` of the tenant `ci`, and `main` and four forks of the tenant `shop`, each
with a session. etcd is paused. `ci` asks for started forks, as its runs would. All of those requests fail.

Expected: the sessions of `shop` go on, and its branches take connections. Got: a fork of `shop` is displaced 3 s
later. Its session ends, and it takes no connection for the rest of the outage, since no wake can be recorded.

Cause: the controller plans a fork on guessed rows, and calls `start_early` before its commit (`record_fork` in
controller/src/branches/wake/mod.rs). `tend` in compute/src/host/mod.rs puts that compute in the line for a place at
once, and `Admission::admit` stops idle computes for it, and displaces busy ones after 3 s. Neither looks at its
`Stage`.

Fix to try: a compute that is only planned takes a free place, and otherwise waits for its lease before it joins the
line.

Control: nobody asks for a fork while etcd is paused.
"""

from lib.control_plane import *

etcd = Etcd(1)
c = Several(etcd=etcd.url, computes_max=6)
urls = {"ci/main": c.tenant("ci"), "shop/main": c.tenant("shop")}
sessions = {"ci/main": session(urls["ci/main"])}
sessions["ci/main"].execute("create table notes (n int)")
c.fork("ci/earlier", start=True)
c.delete("ci/earlier")
urls.update({f"shop/{it}": c.fork(f"shop/{it}") for it in ("staging", "demo", "qa", "dev")})
sessions.update({name: session(url) for name, url in urls.items() if name not in sessions})
time.sleep(3)

etcd.signal(signal.SIGSTOP)
time.sleep(1.5)
runs = [background(c.fork, f"ci/run-{n}", start=True) for n in range(0 if CONTROL else 2)]
time.sleep(8)
outcomes = [run() for run in runs]
say("the forks:", outcomes)
any(ok for ok, *_ in outcomes) and unreached("a fork was made")
ended = [name for name, it in sessions.items() if not attempt(it.execute, "select 1")[0]]
logins = dict(zip(urls, each(lambda url: attempt(one, url, "select 1", timeout=15), list(urls.values()))))
refused = {name: error for name, (ok, error, _) in logins.items() if not ok}
etcd.signal(signal.SIGCONT)
say(*[line for line in c.log("compute-1").splitlines() if "displaced" in line])
verdict(ended or refused, f"sessions ended on {ended}; logins failed: {refused}")
