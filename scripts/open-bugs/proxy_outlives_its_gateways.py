"""An application behind `silt proxy` is cut off for good once its two gateways have been replaced, one at a time.

Steps: start three gateways and `silt proxy shop/main`. Drain, stop and remove the two that the branch's URL names.
Expected: new sessions go through the third, as those of a new `silt url` do. Got: "Connection refused", for as long
as it runs.
Control: only the first of the two is removed.
Cause: crates/silt/src/commands/proxy.rs fetches the URL once, and the forwarder keeps its list of gateways.
Fix to try: when no gateway answers, a proxy that has a token fetches the URL again, and takes only its gateways if
the password is the same. Otherwise, say in docs/drivers.md and docs/deployment.md that proxies must be restarted.
"""

import tomllib

from lib.faults import *
from lib.operators import spawn

c = Small("--pageservers", 1, "--gateways", 3)
direct = c.tenant("shop")
log = c.dir + "/proxy.log"
spawn([SILT, "proxy", "shop/main"], log, env=c.env)
url = until(lambda: re.search(r"postgresql://\S+", open(log).read())[0]) or unreached("no proxy")
until(lambda: one(url, "SELECT 1")) or unreached("no session")
name_of = {node.get("public_port"): node["name"] for node in tomllib.load(open(c.dir + "/cluster.toml", "rb"))["nodes"]}
places = direct.split("@")[1].split("/")[0].split(",")
gateways = list(dict.fromkeys(name_of[int(place.rsplit(":", 1)[1])] for place in places))
for name in gateways[: 1 if CONTROL else 2]:
    c.cli("node", "drain", name)
    c.cli("node", "stop", name)
    say(until(lambda: c.cli("node", "remove", name)) or unreached("cannot remove " + name))
until(lambda: one(c.url("shop/main"), "SELECT 1")) or unreached("a new URL fails too")
works = until(lambda: one(url, "SELECT 1"), 30)
say(attempt(one, url, "SELECT 1"))
verdict(not works, "the proxy reaches no gateway of a sound cluster")
