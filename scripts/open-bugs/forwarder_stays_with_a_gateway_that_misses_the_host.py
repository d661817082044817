"""Every new session through a forwarder waits 24 s while its first gateway cannot reach the compute's host.

Steps: two gateways, and `silt proxy`. Drop what the URL's first gateway sends to the compute host. Connect twice in
turn. Needs root.
Expected: about 2 s, as with the direct URL, and less from then on. Got: 24 s each time, which is beyond the time
that many pools and drivers allow for a connection.
Control: no link is cut.
Cause: `with_signs_of_life` (crates/gateway/src/forwarders.rs) says that the gateway is waiting for as long as it
reaches a controller, although it is the host that it cannot reach. So that attempt keeps the turn until it fails.
`Gateways::race_in_turns` (crates/forwarder/src/upstream/gateways.rs) suspects only a gateway that has been silent,
and not one that has refused with 57P03. So it tries the same gateway again, and the next session begins there too.
Fix to try: send no sign of life while the gateway's pings of the named host fail, and suspect a gateway that
refuses.
"""

from lib.proxy import *

own_network()
c = Small("--pageservers", 1, "--gateways", 2, "--tls")
c.cli("tenant", "create", "shop")
links = Links(c, "gateway-1", "gateway-2")
direct = until(lambda: (url := c.cli("url", "shop/main").split()[0]).count(",") and url) or unreached("one gateway")
first, _ = gateways_in(c, direct)
_, proxied = proxy(c, "--url", direct)
until(lambda: sql(proxied, "select 1")) or unreached("no session")
if not CONTROL:
    links.cut((first, "compute-1"))
    time.sleep(10)
say(first, "is", c.refresh()[first]["state"])


def select(url):
    with psycopg.connect(url) as db:
        return db.execute("select 1").fetchone()


is_served, answer, seconds = attempt(select, direct)
say("the direct URL:", answer, seconds)
is_served or unreached("the direct URL fails too")
times = []
for _ in range(2):
    is_served, answer, seconds = background(select, proxied)(60)
    say("the forwarder:", answer, seconds)
    times.append(seconds if is_served else 60)
verdict(min(times) > 5, f"each new session through the forwarder waits, here for {times} s")
