"""While no controller answers, a forwarder refuses some connections of a burst, unless their role is `app`.

Steps: connect as the role `web` through `silt proxy`. Kill the controller. Open 20 connections at once, as a pool
does.
Expected: all are served, as a single one is. Got: some are refused with the controller's address.
Control: the same with the direct URL.
Cause: a session that takes a login made ahead is known to the gateway as `app`. When those logins have run out,
`Credentials::first_packet` (crates/forwarder/src/upstream/login.rs) logs in with the client's role.
`Router::recall` (crates/gateway/src/routing.rs) remembers logins by role, and has never seen that one.
Fix to try: always log in with the URL's role, and name the client's only in `Begin`, unless the gateway is of 0.3.
"""

from lib.proxy import *

c = Small("--pageservers", 1)
direct = c.tenant("shop")
sql(direct, "create role web login")
url = direct if CONTROL else proxy(c, "shop/main")[1]
url = url.replace("://app", "://web")
time.sleep(1)
kept = session(url)
say("the first session is", kept.execute("select current_user").fetchone())
c.kill("controller-1")
time.sleep(3)
attempt(sql, url, "select 1")[0] or unreached("a single connection fails too")
outcomes = each(lambda _: attempt(sql, url, "select 1"), range(20))
refused = [outcome for outcome in outcomes if not outcome[0]]
say(*refused[:1])
verdict(refused, f"{len(refused)} of 20 connections to an awake branch are refused")
