"""`silt node drain` calls a gateway drained while a run goes through it, so the documented removal fails that run.

Steps: with two gateways, begin a `silt run` whose session lasts 20 s. Drain the gateway that has that session, and
stop it as soon as the command returns. The control waits for the run before it stops the gateway.

Expected: the drain returns once the run has left the gateway, as a compute host's does, and the run succeeds.
Got: "gateway-N is drained" after a moment, and the run fails with "server closed the connection unexpectedly".

Cause: `Healer::is_empty` in controller/src/background/healing.rs is always true for a gateway. A gateway waits for
its runs only after SIGTERM, and a machine that is switched off, or `silt node stop`, sends none.

Fix to try: let a gateway that is taken out count its sessions on forks in its heartbeat, and call it drained at
zero.
"""

from lib.faults import *

c = Small("--pageservers", 1, "--gateways", 2)
c.tenant("shop")
script = (
    'echo "$DATABASE_URL_DIRECT" > "$0"; psql "$DATABASE_URL" -c "create table t()" -c "\\! touch $0.in" -c "select'
    ' pg_sleep(20)"'
)
run = background(c.run, "run", "shop/main", "--", "sh", "-c", script, c.dir + "/url")
until(lambda: os.path.exists(c.dir + "/url.in")) or unreached("the run does not begin")
port = int(re.search(r"@[^:]*:(\d+)", open(c.dir + "/url").read())[1])
name = next(name for name, node in c.nodes.items() if int(node["address"].rsplit(":", 1)[1]) + 1 == port)
say(c.cli("node", "drain", name))
if CONTROL:
    run()
c.cli("node", "stop", name)
_, (code, output), _ = run()
verdict(code, "the run fails: " + " ".join(output.split())[:200])
