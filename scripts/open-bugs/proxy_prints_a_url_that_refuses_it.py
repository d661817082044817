"""Beyond loopback, `silt proxy` prints a URL for asyncpg, JDBC or node-postgres that cannot pass its own certificate.

Steps: on a cluster with TLS, run `silt proxy --listen ADDRESS --driver asyncpg` with an address that is not on
loopback, and connect with the URL that it prints. Needs root.
Expected: a session. Got: "certificate verify failed".
Control: it listens on loopback.
Cause: `Proxy::run` (crates/silt/src/commands/proxy.rs) calls `for_driver` with no authority, so the URL demands
`verify-full` against the system's authorities. The forwarder's own authority is made anew at each start.
Fix to try: write the authority to a file that the user names, and put that path in the URL.
"""

from lib.proxy import *

own_network()
subprocess.run("ip addr add 10.9.9.1/32 dev lo".split(), check=True)
c = Small("--pageservers", 1, "--tls")
c.cli("tenant", "create", "shop")
listen = f"{'127.0.0.1' if CONTROL else '10.9.9.1'}:{free_port()}"
_, url = proxy(c, "shop/main", "--listen", listen, "--driver", "asyncpg")
say(url.split("@")[1])
# libpq reads the settings of this form as asyncpg does.
is_served, answer, _ = attempt(sql, url, "select 1")
verdict(not is_served, f"the printed URL fails: {answer}")
