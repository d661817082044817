"""A second `silt secrets rotate ... prepare` reports success and ignores its `--host`, so the switch locks clients
out.

Steps: prepare with a wrong name, notice it, and prepare again with the right one. Switch, and restart the nodes.
The control gives the right name at once.

Expected: the new certificates have the name of the last `prepare`, or that command fails and says how to begin
again.
Got: it prints "Wrote ...". After the switch every `silt` command fails with "certificate not valid for name", and
so does `silt upgrade wait`. There is no step back: the operator must retire the secrets that worked, and go through
all three again.

Cause: `Rotation::apply` in wire/src/security/secrets/rotation.rs takes any `prepare` for a repeat if `next` exists.
It compares `--keep-tokens` with what was prepared, but not the hosts.

Fix to try: until the switch has begun, make `next` anew if its names differ, or refuse and say to remove it.
"""

from lib.operators import *


class Secure(Small):
    def refresh(s):
        s.nodes = {n["name"]: n for n in json.loads(s.cli("status", "--json"))["nodes"]}


c = Secure("--tls", "--pageservers", 1)
c.cli("tenant", "create", "shop")
secrets = c.dir + "/secrets"
if not CONTROL:
    c.cli("secrets", "rotate", secrets, "prepare", "--host", "db.exmaple.com")
again = c.run("secrets", "rotate", secrets, "prepare", "--host", "127.0.0.1")
say(again.stdout + again.stderr)
if again.returncode:
    verdict(False, "")
c.cli("secrets", "rotate", secrets, "switch")
c.cli("down")
starting = spawn([SILT, "up", "--detach"], c.dir + "/up.log", env=c.env)
until(lambda: "serving" in c.log("controller-1").rsplit("starting", 1)[1] and time.sleep(2) is None, 30)
listed = c.run("tenant", "list", timeout=100)
verdict(
    listed.returncode, "with the hosts of the second prepare, the command line says: " + listed.stderr.strip()[:300]
)
