"""Without TLS, a frozen gateway swallows a forwarder's cancel, and at its thaw that cancel ends a later statement.

Steps: two gateways, and `silt proxy`. Begin a slow insert, pause the session's gateway, and cancel. Then begin
another statement, and resume the gateway.
Expected: the cancel gets to the insert through the other gateway. Got: it returns after 20 s as if it were done,
the insert commits, and the next statement fails with "canceling statement due to user request".
Control: the gateway is not paused.
Cause: `Upstream::cancel` (crates/forwarder/src/upstream/mod.rs) races only the connection, which the kernel accepts
for a frozen process. It then waits for that one gateway until `DELIVERY_TIMEOUT`, and leaves the request in its
socket.
Fix to try: have the gateway answer first, as it does to a request for TLS, and send the key only to one that has.
"""

from lib.proxy import *

c = Small("--pageservers", 1, "--gateways", 2)
c.tenant("shop")
direct = until(lambda: (url := c.url("shop/main")).count(",") and url) or unreached("one gateway")
first, _ = gateways_in(c, direct)
sql(direct, "create table t (n int)")
_, proxied = proxy(c, "--url", direct)
db = session(proxied)
unwanted = background(db.execute, "insert into t select 1 from pg_sleep(24)")
time.sleep(1)
if not CONTROL:
    c.pause(first)
say("the cancel returns:", attempt(db.cancel))
say("the statement:", unwanted())
later = background(db.execute, "select pg_sleep(4)")
time.sleep(1)
c.resume(first)
say("the next statement:", later())
verdict(unwanted()[0] or not later()[0], "the cancel has missed its statement, or has ended the next one")
