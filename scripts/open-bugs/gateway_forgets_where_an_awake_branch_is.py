"""With no controller, a gateway refuses a URL that it served seconds ago, although the branch is awake and it has
sessions there.

Steps: the role `web` logs in. The compute stops, as when it is idle or moves, and a session of `app` wakes the
branch through the same gateway. The controller is killed. `web` logs in again. Control: the compute does not stop
in between.
Expected: `web` gets in, as `app` does. Got: FATAL with the controller's "Connection refused".
Cause: crates/gateway/src/routing.rs keeps a placement for each `Login`, role included, and sets it only when that
login wakes the branch (line 194). `attach` (line 150) then tries the compute that has gone. `confirmed_credential`
is told the new placement and drops it.
"""

import sys
from lib.cluster import *

c = Cluster()
app = c.tenant("shop")
web = app.replace("//app.", "//web.")
sql(app, "create role web login")
sql(web, "select 1")
if sys.argv[1:] != ["control"]:
    c.cli("compute", "stop", "shop/main")
session = psycopg.connect(app)
c.kill("controller-1")
time.sleep(1)
assert sql(app, "select 1") == [(1,)]
ok, outcome, _ = attempt(sql, web, "select 1")
say("web:", outcome)
verdict(not ok, "the gateway has refused a URL that it had served")
