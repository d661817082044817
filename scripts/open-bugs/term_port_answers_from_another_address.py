"""An acceptor that listens on all addresses answers datagrams from another address than the one that was asked.

A client's stateful firewall or NAT drops such answers, so every statement through a forwarder takes a second round
trip. No answer is wrong.
Steps: give the cluster's machine two addresses, listen on 0.0.0.0 and advertise the second. On another machine,
admit only replies to its own traffic, start `silt proxy`, and select through it for eight seconds.
Expected: the term ports confirm the statements. Got: "statements take a second round trip", with no majority
answering.
Control: the cluster advertises its first address.

Cause: `answer_questions` (acceptor/src/server/term_port.rs) answers with `sendto` on the wildcard socket, and Linux
then picks the source address by the route. TCP keeps the address that was dialled. IPv6's temporary addresses would
do the same.
Fix to try: set `IP_PKTINFO` and `IPV6_RECVPKTINFO`, read with `recvmsg`, and answer with `sendmsg` from that
address.
"""

from lib.faults import *
from lib.machines import NEAR, sh, two_machines

SECOND = "10.201.0.9"
REPLIES_ONLY = """table ip wall { chain c { type filter hook input priority 0; policy drop;
iif lo accept; ct state established,related accept; }; }"""
SELECTS = """import psycopg, sys, time
with psycopg.connect(sys.argv[1], autocommit=True) as c:
    for _ in range(400): c.execute("select 1"); time.sleep(0.02)"""

there = two_machines()
sh(f"ip addr add {SECOND}/24 dev near")
subprocess.run([*there, "nft", "-f", "-"], input=REPLIES_ONLY, text=True, check=True)
c = Small("--address", "0.0.0.0", "--tls", advertise=NEAR if CONTROL else SECOND)
c.cli("tenant", "create", "shop")
url, log = c.cli("url", "shop/main").split()[0], c.dir + "/proxy.log"
proxy = subprocess.Popen([*there, SILT, "proxy", "--url", url], stdout=open(log, "a"), stderr=subprocess.STDOUT)
atexit.register(lambda: (proxy.kill(), proxy.wait()))
proxied = until(lambda: re.search(r"postgresql://\S+", open(log).read())[0]) or unreached("no proxy")
subprocess.run([*there, sys.executable, "-c", SELECTS, proxied], check=True)
said = open(log).read().strip().splitlines()[-1]
verdict("second round trip" in said, said)
