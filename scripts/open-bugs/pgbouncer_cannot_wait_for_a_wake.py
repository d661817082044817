"""In plain text, PgBouncer cannot log in while a wake takes over 2.5 s.

Steps: PgBouncer, with its default settings, is in front of the gateway, and the branch is asleep. A client asks
while the page server is paused for 4 s. Control: the client connects to the gateway itself. Needs `pgbouncer` on
the PATH, or named in $PGBOUNCER.
Expected: an answer after about 4 s. Got: PgBouncer drops its login with "partial pkt in login phase". It then tries
no other login for its `server_login_retry`, so the answer takes 15 s. Seen with PgBouncer 1.18.
Cause: crates/gateway/src/client.rs (`send_during`) sends the last message of SCRAM one byte every 500 ms while
the wake is slow. With the fifth byte the header is whole, and PgBouncer takes a message whose body is missing for a
broken login.
"""

import os
import socket
import sys
from lib.cluster import *

program = os.environ.get("PGBOUNCER") or shutil.which("pgbouncer")
assert program, "PgBouncer is not installed"
c = Cluster("--pageservers", "1")
url = c.tenant("shop")
sql(url, "create table t as select 7")
u = urllib.parse.urlsplit(url)
d = c.dir + "/pooler"
os.mkdir(d)
shutil.chown(d, "postgres")
with socket.socket() as s:
    s.bind(("127.0.0.1", 0))
    port = s.getsockname()[1]
open(d + "/ini", "w").write(f"""[databases]
app = host={u.hostname} port={u.port} dbname=app user={u.username} password={u.password}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = any
""")
pooler = subprocess.Popen([program, d + "/ini"], user="postgres", stderr=open(d + "/log", "w"))
atexit.register(pooler.kill)
time.sleep(1)
pooled = f"postgresql://app@127.0.0.1:{port}/app"
assert sql(pooled, "table t") == [(7,)]
c.cli("compute", "stop", "shop/main")
time.sleep(1)  # That also empties the pool.
c.pause("pageserver-1")
threading.Timer(4, c.resume, ["pageserver-1"]).start()
ok, outcome, seconds = attempt(sql, url if sys.argv[1:] == ["control"] else pooled, "table t", timeout=60)
dropped = [line for line in open(d + "/log") if "partial pkt" in line]
say(ok, outcome, f"after {seconds} s", *dropped[:1])
assert ok or dropped
verdict(dropped, "the gateway's slow message has broken PgBouncer's login")
