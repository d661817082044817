"""While no controller answers, a gateway tells a client with a wrong password which branches exist.

Steps: log in to shop/main once. Kill the controller. Log in with a wrong password to shop/main, to a branch that
does not exist, and to a tenant that does not exist.
Expected: one answer for all three.
Got: 28P01, "password authentication failed", for the branch that exists. The others get 57P03 with the controller's
internal address, at once.
Control: the controller stays up.
Cause: crates/gateway/src/client.rs:208 passes on the look-up's error for a login that is not remembered, but :212
drops it for one that is.
"""

from lib.access import *

c = Cluster()
url = c.tenant("shop")
sql(url, "select 1")
if not CONTROL:
    c.kill("controller-1")


def answer(tenant, branch):
    ok, why, _ = attempt(psycopg.connect, url, user=f"app.{tenant}.{branch}", password="wrong", connect_timeout=20)
    assert not ok and "FATAL" in why, why
    say(f"{tenant}/{branch}:", why := why.split("FATAL:")[1].strip())
    return why.replace(f"{tenant}/{branch}", "NAME")


answers = {answer("shop", "main"), answer("shop", "none"), answer("none", "main")}
verdict(len(answers) > 1, "the refusal shows that shop/main exists")
