"""A reply through a forwarder waits for as long as no gateway takes a new login.

Steps: fill a small gateway with sessions, drop all datagrams for half a second, and meanwhile select on an open
session of `silt proxy`.
Expected: the selects go on, as on a direct session. Got: one gets no answer, although the datagrams pass again.
Control: the session is direct.
"""

from lib.faults import *
from lib.operators import spawn

DROP = "table ip drops { chain c { type filter hook input priority 0; meta l4proto udp drop; }; }"
own_network()
c = Small(sessions_max=40)
direct = c.tenant("shop")
spawn([SILT, "proxy", "shop/main"], c.dir + "/proxy.log", env=c.env)
proxied = until(lambda: re.search(r"postgresql://\S+", open(c.dir + "/proxy.log").read())[0]) or unreached("no proxy")
asker, others = session(direct if CONTROL else proxied), []
for url in (proxied, direct):
    while (opened := attempt(session, url))[0]:
        others.append(opened[1])


def select_for(seconds: float) -> None:
    end = time.time() + seconds
    while time.time() < end:
        asker.execute("select 1")


selects = background(select_for, 2)
time.sleep(0.5)
subprocess.run(["nft", "-f", "-"], input=DROP, text=True, check=True)
time.sleep(0.5)
subprocess.run("nft delete table ip drops".split(), check=True)
verdict(selects(20)[1] == "no end", "a select still waits 20 s after the datagrams pass again")
