"""A compute that was replaced while no controller reached its host still answers `BEGIN`.

Needs root. Control: it is asked `SELECT 1`.
"""

from lib.faults import *

own_network()
c = Small("--pageservers", 1, "--compute-hosts", 2)
links = Links(c, "controller-1", "compute-1", "compute-2")
url = until(lambda: c.tenant("t")) or unreached("no tenant")
old = session(url)
old.execute("create table t (n int)")
host = c.compute("t/main")["host"]
others = ["controller-1", "acceptor-1", "acceptor-2", "acceptor-3"]
links.cut(("controller-1", host), *[(host, name) for name in others])
c.do("t/main", "compute/start", {"takeover": True})
c.compute("t/main")["host"] != host or unreached("the branch has not moved")
ok, answer, _ = background(old.execute, "select 1" if CONTROL else "begin")(30)
say(answer)
verdict(ok, "the replaced compute has answered")
