"""Once the first operator's token has been revoked, replacing the secrets gives no token that works.

Steps: `operator.token` has leaked. It is revoked, by the operator or by whoever has it. The secrets are replaced in
the three documented steps, with a restart after each.
Expected: the new `operator.token` works.
Got: "the token was revoked", for that and for every later rotation. Unless another operator's token was at hand
between `switch` and `retire`, nobody can use the API again, even with all the secrets: no command signs a token.
Control: the token is not revoked.
Cause: every `operator.token` has the id 0 (crates/wire/src/security/secrets/mod.rs:30), and the row that revokes it
(crates/controller/src/tokens.rs:122) does not say which key had signed it.
"""

from lib.access import *

c = Cluster()
c.tenant("shop")
if not CONTROL:
    c.cli("token", "revoke", "0")
for step in (["prepare", "--host", "127.0.0.1"], ["switch"], ["retire"]):
    c.cli("secrets", "rotate", c.dir + "/secrets", *step)
    c.cli("down")
    c.cli("up", "--detach")
new = open(c.dir + "/secrets/operator.token").read().strip()
assert new != c.token and ask(c, c.token, "GET", "/tenants")[0] == 401
status, reply = ask(c, new, "GET", "/tenants")
say("the new operator.token:", status, reply.get("message", ""))
verdict(status != 200, "the new token is refused, and the cluster has no other")
