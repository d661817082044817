"""A rescued timeline's one object of dates is lost, and a
fork at a time has a commit that was saved 3 s later, with no error. `control` keeps the object.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create table t as select 1 n")
old = c.timeline("t/main")
two = ["acceptor-1", "acceptor-2"]
with psycopg.connect(url, autocommit=True) as session:
    session.execute("begin")
    session.execute("insert into t values (2)")
    [c.pause(n) for n in two]
    commit = threading.Thread(target=session.execute, args=("commit",))
    commit.start()
    time.sleep(1)
    moment = now()
    time.sleep(3)
    if not commit.is_alive():
        unreached("the commit did not wait")
    [c.resume(n) for n in two]
    commit.join()
sql(url, "insert into t values (3)")
time.sleep(3)
lost = ["acceptor-2", "acceptor-3"]
c.kill(*lost, "compute-1")
[c.wipe(n) for n in lost]
c.cli("up", "--detach")
c.refresh()
time.sleep(7)
say(c.cli("rescue", "--accept-loss"))
if sql(c.fork("t/before", at=moment), "table t") != [(1,)]:
    unreached("the time was wrong already")
c.cli("node", "stop", "acceptor-1")  # the survivor
mine = [o for o in objects(c) if "/dates/" in o and "#" not in o and old in o]
say("objects:", len(mine))
if not CONTROL:
    [os.remove(o) for o in mine]
ok, rows, _ = attempt(lambda: sql(c.fork("t/after", at=moment), "table t"))
say("fork:", rows)
verdict(ok and rows != [(1,)], f"the same time gave [(1,)] before, and now gives {rows}")
