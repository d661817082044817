"""While object storage is down, a move between acceptors stays joint, so one more loss stops commits.

Steps: four acceptors, and a session on a branch of the first three. Object storage stops, and acceptor-1 is drained.
After 30 s, acceptor-1 and acceptor-2 are killed.
Expected: a commit succeeds, on two of the three successors. Got: "no majority of acceptors".
Control: object storage stays up.
"""

from lib.operators import *

store = S3()
c = Small("--acceptors", 4, object_store=S3.URL)
c.cli("node", "drain", "acceptor-4")
session = psycopg.connect(c.tenant("shop"), autocommit=True)
session.execute("create table before ()")
c.cli("node", "resume", "acceptor-4")
time.sleep(5)
if not CONTROL:
    store.stop()
c.cli("node", "drain", "acceptor-1", "--no-wait")
time.sleep(30)
session.execute("create table during ()")
c.kill("acceptor-1", "acceptor-2")
ok, outcome, _ = attempt(session.execute, "create table after ()")
verdict(not ok, f"with two of three successors up: {outcome}")
