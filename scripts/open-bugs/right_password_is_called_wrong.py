"""While no controller answers, the right URL of a branch whose name was used before gets "password authentication
failed".

Steps: connect to a fork, delete it, and make another of the same name. Pause the controller, and connect with the
new URL. `control` does not connect to the first fork. A rotation does the same, and so does a reset or a restore
for a read-only URL.
Expected: an error that says that no controller answers, as in `control`.
Got: "password authentication failed for t/pr, or there is no such branch". The same URL works once the controller
is back.
Cause: the gateway remembers the name's earlier password. When that does not match it asks a controller again, and
takes "no answer" for "wrong password" (crates/gateway/src/client.rs:212).
"""

from lib.branches import *

c = Small()
c.tenant("t")
old = c.fork("t/pr")
if not CONTROL:
    sql(old, "select 1")
c.delete("t/pr")
url = c.fork("t/pr")
c.pause("controller-1")
ok, answer, seconds = attempt(sql, url, "select 1")
say(f"after {seconds} s:", answer)
c.resume("controller-1")
until(lambda: attempt(sql, url, "select 1")[0]) or unreached("the URL does not work at all")
verdict(not ok and "password authentication failed" in answer, "the right password was refused as wrong")
