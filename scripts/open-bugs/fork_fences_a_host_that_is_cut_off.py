"""A host that no controller reaches pauses while its branch's acceptors are replaced. A fork then ends its compute.

Needs root. Control: the host does not pause.
"""

from lib.faults import *

OLD, NEW = ([f"acceptor-{n}" for n in numbers] for numbers in ((1, 2, 3), (4, 5, 6)))
own_network()
c = Small("--pageservers", 1, "--acceptors", 6, postgres_settings="wal_writer_delay=10s")
links = Links(c, "controller-1", "compute-1")
each(lambda name: c.cli("node", "drain", name), NEW)
url = until(lambda: c.tenant("t")) or unreached("no tenant")
main = session(url)
main.execute("create unlogged table u as select 1")
each(lambda name: c.cli("node", "resume", name), NEW)
main.execute("set synchronous_commit = off")
main.execute("create table t as select 1")
links.cut(("controller-1", "compute-1"), ("compute-1", "controller-1"))
time.sleep(16)
main.execute("insert into t values (2)")

began = time.time()
if not CONTROL:
    c.pause("compute-1")
each(lambda name: c.cli("node", "drain", name), OLD)
fork = background(until, lambda: c.fork("t/f"), 4)
fork(began + 6 - time.time())
c.resume("compute-1")
paused = time.time() - began
CONTROL or paused < 7 or unreached("the pause was long enough for a rightful fence")
fork()
links.mend()
found = until(lambda: sql(url, "select count(*) from u")) or unreached("the branch does not open")
verdict(found != [(1,)], f"a pause of {paused:.1f} s emptied the unlogged table")
