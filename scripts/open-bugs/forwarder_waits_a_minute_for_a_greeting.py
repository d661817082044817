"""If a machine freezes just before a backend's greeting, the forwarder tries no other gateway for a minute.

Steps: two gateways and two hosts. A client connects through `silt proxy`; `post_auth_delay` only widens the moment
before the greeting. In that moment the first gateway, the host and its Postgres are paused, as on one machine.
Expected: a session on the other host after a few seconds, as a connection that begins a moment later gets.
Got: the client waits for 60 s.
Control: the machine freezes before the client connects.
Cause: `Upstream::begin` (crates/forwarder/src/upstream/mod.rs) keeps the turn while it reads the greeting, although
no sign of life comes then. So no other attempt begins until `GREETING_PATIENCE` is over.
Fix to try: while a greeting is late, ask another gateway whether that compute is over, and give up the turn if it
is.
"""

from lib.proxy import *

c = Small("--pageservers", 1, "--gateways", 2, "--compute-hosts", 2)
c.tenant("shop")
direct = until(lambda: (url := c.url("shop/main")).count(",") and url) or unreached("one gateway")
_, url = proxy(c, "--url", direct)
sql(url, "select 1")
host = c.pid(c.compute("shop/main")["host"])


def freeze_machine():
    for pid in [c.pid(gateways_in(c, direct)[0]), host, *descendants(host)]:
        attempt(hold, c, pid)


if CONTROL:
    freeze_machine()
connecting = background(lambda: psycopg.connect(url, options="-c post_auth_delay=3").execute("select 1").fetchone())
if not CONTROL:
    time.sleep(1)
    freeze_machine()
    say("a later connection:", attempt(sql, url, "select 1"))
is_served, answer, seconds = connecting(90)
say("the client:", answer, seconds)
verdict(not is_served or seconds > 30, f"the client has waited for {seconds} s")
