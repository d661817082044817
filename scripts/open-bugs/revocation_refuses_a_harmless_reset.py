"""`masked` was reset and masked again BEFORE the token was made. Once the token is revoked, the operator cannot reset
its fork, though `masked` has not changed. In the control the token lives on.
"""

from lib.masked_fork import *

c, _ = shop()
c.do("shop/masked", "reset")
sql(c.url("shop/masked"), "update users set email = md5(email)")
made = json.loads(c.cli("--json", "token", "create", "--tenant", "shop", "--forks-only", "--from", "masked"))
must(c, made["secret"], "POST", B, {"name": "pr", "from": "masked"})
CONTROL or c.cli("token", "revoke", str(made["id"]))
status, reply = c.ask("POST", B + "/pr/reset", {})
status in (200, 409) or unreached(reply)
c.cli("branch", "rotate-password", "shop/pr")
say("after a rotation:", c.ask("POST", B + "/pr/reset", {})[0])
verdict(status != 200, f"refused: {reply.get('message')}")
