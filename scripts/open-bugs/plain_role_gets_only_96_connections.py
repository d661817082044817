"""A role other than `app` gets 96 connections, where 97 are promised.

Steps: open connections one by one as the role `web`, and try the 97th for 10 s. Control: as `app`.
Expected: 97 sessions. Got: 96. The 97th is refused at every try with "remaining connection slots are reserved".
Cause: each login of such a role makes the host open a superuser's session of its own, and keep it for 3 s
(crates/compute/src/postmaster/admin.rs:134). Postgres admits an ordinary role only while three places stay free,
and the host's session has taken one. crates/compute/src/postmaster/settings.rs:25 leaves no room for it.
"""

import sys
from lib.cluster import *

c = Cluster()
url = c.tenant("shop")
sql(url, "create role web login")
time.sleep(1)
if sys.argv[1:] != ["control"]:
    url = url.replace("//app.", "//web.")
sessions = [psycopg.connect(url) for _ in range(96)]
for _ in range(5):
    ok, outcome, _ = attempt(psycopg.connect, url)
    if ok:
        break
    say(outcome)
    assert "slots" in outcome or "too many" in outcome
    time.sleep(2)
verdict(not ok, "the 97th connection is refused")
