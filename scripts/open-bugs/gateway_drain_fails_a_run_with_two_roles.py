"""A draining gateway closes its port under a run that is using it, if the run has changed role.

Steps: two gateways, default settings. `silt run --driver rails` (one gateway, as for node-postgres) migrates as
`app` for 20 s, and then runs its tests as the role `web`, with a new connection for each. It is never without a
session for more than 0.1 s. Its gateway gets SIGTERM as the migration begins.
Control: the tests run as `app` too.
Expected: the run exits 0, and the gateway stops afterwards.
Got: 15 s after the last session of `app` the port closes. The next test gets "Connection refused", and the run
fails.
Cause: crates/gateway/src/drain.rs:26 and :58 count a run by its whole `Login`, which includes the role. Lines 67 to
71 wait only for the logins of the first 15 s, so `web` on the same fork passes for a new run.
"""

import os
import sys
from lib.cluster import *

role = "app" if sys.argv[1:] == ["control"] else "web"
c = Cluster("--gateways", "2")
sql(c.tenant("shop"), "create role web login")
COMMAND = f"""
import os, psycopg, time
url = os.environ["DATABASE_URL"]
with psycopg.connect(url, autocommit=True) as db:
    print(db.info.port, flush=True)
    db.execute("create table t(i int); grant all on t to web"); db.execute("select pg_sleep(20)")
end = time.time() + 25
while time.time() < end:
    with psycopg.connect(url.replace("//app.", "//{role}.")) as db:
        db.execute("insert into t select 1 from pg_sleep(0.5)")
"""
run = subprocess.Popen(
    [SILT, "run", "shop/main", "--driver", "rails", "--", sys.executable, "-c", COMMAND],
    env=c.env,
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
    text=True,
)
port = run.stdout.readline().strip()
assert port.isdigit(), run.stderr.read()
import tomllib

(name,) = [
    n["name"] for n in tomllib.load(open(c.dir + "/cluster.toml", "rb"))["nodes"] if n["public_port"] == int(port)
]
os.kill(c.pid(name), signal.SIGTERM)
say("SIGTERM to", name)
errors = run.communicate(timeout=150)[1]
say("the run exits with", run.returncode, *[line for line in errors.splitlines() if "Error" in line][-1:])
assert run.returncode == 0 or "refused" in errors, errors
verdict(run.returncode, "the drain has failed a run that had sessions all the time")
