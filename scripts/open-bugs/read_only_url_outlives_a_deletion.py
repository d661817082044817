"""A deleted branch's read-only URL still reads on a host that no controller reaches.

Needs root. Control: the network does not split.
"""

from lib.faults import *

own_network()
c = Small("--pageservers", 1)
links = Links(c, "controller-1", "compute-1", "gateway-1")
until(lambda: c.tenant("t")) or unreached("no tenant")
sql(c.fork("t/f"), "create table t as select 'secret'")
c.cli("compute", "stop", "t/f")
old = c.url("t/f", c.lsn("t/f"))
reader = session(old)
reader.execute("table t")
if not CONTROL:
    far = ("compute-1", "gateway-1")
    links.cut(*[(name, "controller-1") for name in far], *[("controller-1", name) for name in far])
time.sleep(6)
code, printed = c.run("branch", "delete", "t/f")
if code:
    verdict(False, "") if "compute-1" in printed else unreached(printed)
time.sleep(5)
tries = {"its open session": attempt(reader.execute, "table t"), "a new session": attempt(sql, old, "table t")}
reading = [name for name, result in tries.items() if result[0]]
verdict(reading, "the deleted branch's URL still reads in " + " and ".join(reading))
