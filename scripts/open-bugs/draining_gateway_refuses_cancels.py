"""A draining gateway goes on serving sessions whose queries can no longer be cancelled.

Steps: two gateways, default settings, and the default URL of a fork. One session is open on another fork when their
gateway gets SIGTERM. 20 s later the second session begins there, and the first ends. Once the gateway has closed
its port, the second session runs a query of 15 s, and cancels it after 1 s, as a driver's timeout or Ctrl-C does.
Control: no SIGTERM.
Expected: the query is cancelled. Got: the cancel gets "Connection refused", and the query runs to its end and
commits.
Cause: crates/gateway/src/lib.rs:123 drops the listener when the runs of the first 15 s have ended, but line 126
keeps the gateway and its sessions until the last fork's session ends. A cancel needs a new connection to that same
port.
"""

import os
import sys
import tomllib
from lib.cluster import *

c = Cluster("--gateways", "2")
c.tenant("shop")
urls = [c.fork("shop/pr-1"), c.fork("shop/pr-2")]
first = psycopg.connect(urls[0], autocommit=True)
(name,) = [
    n["name"] for n in tomllib.load(open(c.dir + "/cluster.toml", "rb"))["nodes"] if n["public_port"] == first.info.port
]
if sys.argv[1:] != ["control"]:
    os.kill(c.pid(name), signal.SIGTERM)
time.sleep(20)
second = psycopg.connect(urls[1], autocommit=True)
if second.info.port != first.info.port:
    verdict(False, "")  # The draining gateway has passed the new session on.
first.close()
time.sleep(18)
timer = threading.Timer(1, lambda: say("cancel:", attempt(second.cancel_safe)))
timer.start()
ok, outcome, seconds = attempt(second.execute, "create table t as select 1 from pg_sleep(15)")
timer.join()
say("query:", "committed" if ok else outcome, f"after {seconds} s")
second.close()
verdict(ok, "a live session's query could not be cancelled")
