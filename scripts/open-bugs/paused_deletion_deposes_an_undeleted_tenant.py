"""A controller that was paused in a tenant's deletion deposes that tenant's writer after it has been undeleted.

Steps: with two controllers, delete a tenant, and pause the controller while it stops main. Repeat the request on
the other, under the same key. Undelete the tenant, and connect: all rows are there. Resume the first controller.
`control` resumes it before the undelete.
Expected: the session goes on, and the unlogged table keeps its rows. No compute, host or acceptor had a fault.
Got: the session ends, and the unlogged table is empty.
Cause: `finish_deletion` checks once that the tenant is marked (crates/controller/src/tenants/deletion.rs:74). Each
branch is then stopped and deposed with no further check (branches/mod.rs:230), whoever writes it by then. A
rotation spares later writers (branches/rotation.rs:54); this does not.
"""

from lib.branches import *

c = Small("--controllers", "2", etcd=etcd(1))
url = c.tenant("t")
sql(url, "create unlogged table u as select i, repeat('x', 200) from generate_series(1, 400000) i")
session = psycopg.connect(url, autocommit=True)
key = uuid.uuid4().hex
first = threading.Thread(target=c.ask, args=("DELETE", "/tenants/t", None, key), kwargs={"timeout": 120})
first.start()
until(lambda: not attempt(session.execute, "select 1")[0], 20, 0.002) or unreached("the session does not end")
c.pause("controller-1")
if not first.is_alive():
    unreached("the deletion was too quick")
until(lambda: c.ask("DELETE", "/tenants/t", None, key, via=1)[0] == 200) or unreached("the repeat fails")
if CONTROL:
    c.resume("controller-1")
    first.join()
until(lambda: c.ask("POST", "/tenants/t/undelete", {}, "undo", via=1)[0] == 200) or unreached("the undelete fails")


def connect():
    return until(
        lambda: (it := attempt(psycopg.connect, url, autocommit=True, connect_timeout=20))[0] and it[1]
    ) or unreached("no login")


def count(session):
    return session.execute("select count(*) from u").fetchone()[0]


session = connect()
before = count(session)
say("rows after the undelete:", before)
if before != 400000:
    unreached("the stop was not clean")
if not CONTROL:
    c.resume("controller-1")
    first.join()
time.sleep(3)
lives, answer, _ = attempt(count, session)
say("the session:", answer)
after = count(connect())
say("rows at the end:", after)
verdict(not lives or after != before, f"the writer was deposed, and {after} of {before} unlogged rows are left")
