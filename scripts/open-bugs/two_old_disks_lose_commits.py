"""Two acceptors come back on old copies of their disks, beside one that lags. A saved commit is gone, unreported.

The controller is down from before the copies, so the catalog knows nothing newer. Control: only one disk is old.
"""

from lib.disasters import *

c, url = with_one_row()
session = psycopg.connect(url, autocommit=True)
c.kill("acceptor-3", "controller-1")
old = TWO[:1] if CONTROL else TWO
for name in old:
    copy_disk(c, name)
session.execute("insert into t values (2)")
c.kill(*TWO, "compute-1", "pageserver-1")
for name in old:
    put_back_disk(c, name)
c.cli("up", "--detach")
found = until(lambda: rows(url))
if not found and "t/main" not in c.cli("rescue"):
    unreached("the branch neither opens nor is listed as stranded")
verdict(found and found != [1, 2], f"the branch opened with {found}")
