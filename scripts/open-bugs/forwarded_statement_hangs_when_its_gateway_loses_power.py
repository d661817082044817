"""Through a forwarder, a statement hangs when its gateway's machine loses power, whatever timeouts the client has set.

Steps: a client sets `tcp_user_timeout` to 5 s and short keepalives, as guides to fail-over advise. Its gateway's
machine goes dark: its packets are dropped, and the gateway and the compute are killed. The client sends `select 1`.
Another gateway then serves the branch from a new compute.
Expected: an error within a minute, so that the pool reconnects. Got: no answer in 90 s, while new sessions through
the same forwarder work. By the kernel's defaults the wait ends after about 15 minutes.
Control: the same client on the direct URL, which fails after its 5 s.
Cause: the client's settings now cover only loopback, and the forwarder has no bound of its own. `Gateways::connect`
(crates/forwarder/src/upstream/gateways.rs) sets keepalives, but TCP sends none while a request is unacknowledged.
The term ports tell the forwarder that the compute is replaced, but `Rounds::judge` (relay/rounds.rs) looks at their
verdict only when a reply is held.
Fix to try: when a request has had no reply for some seconds and the term ports refuse its round, or the socket's
retransmissions go unanswered (TCP_INFO), ask the host and end the session with 08007. A plain TCP_USER_TIMEOUT
would also end a session whose busy backend only leaves its input unread. Needs root.
"""

from lib.faults import *
from lib.operators import spawn

own_network()
c = Small("--gateways", 2)
direct = c.tenant("shop")
spawn([SILT, "proxy", "shop/main"], c.dir + "/proxy.log", env=c.env)
proxied = until(lambda: re.search(r"postgresql://\S+", open(c.dir + "/proxy.log").read())[0]) or unreached("no proxy")
PATIENCE = dict(tcp_user_timeout=5000, keepalives_idle=2, keepalives_interval=1, keepalives_count=3)
client = session(psycopg.conninfo.make_conninfo(direct if CONTROL else proxied, **PATIENCE))
port = client.execute("select inet_server_port()").fetchone()[0]
listeners = subprocess.run(["ss", "-Hltnp", f"sport = :{port}"], capture_output=True, text=True).stdout
gateway = next(name for name in c.nodes if f"pid={c.pid(name)}," in listeners)

rules = f"tcp dport {port} drop; tcp sport {port} drop;"
DARK = f"table ip dark {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"
subprocess.run(["nft", "-f", "-"], input=DARK, text=True, check=True)
c.kill(gateway)
c.cli("compute", "stop", "shop/main", "--kill")
answer = background(client.execute, "select 1")
until(lambda: one(proxied, "select 1")) or unreached("the other gateway does not serve the branch")
say("a new session works")
outcome = answer(90)
say("the open one:", outcome)
verdict(outcome[1] == "no end", "a statement still waits 90 s after its compute has ended")
