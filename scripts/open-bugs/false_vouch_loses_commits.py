"""An operator vouches for an old copy of an acceptor's disk. The branch opens without a saved commit.

Control: nobody vouches, so the branch waits for the acceptor that has the commit.
"""

from lib.disasters import *

c, url = with_one_row()
session = psycopg.connect(url, autocommit=True)
c.kill("acceptor-3", "controller-1")
copy_disk(c, "acceptor-1")
session.execute("insert into t values (2)")
c.kill(*TWO, "compute-1", "pageserver-1")
put_back_disk(c, "acceptor-1")
each(lambda name: c.cli("node", "start", name), [name for name in c.nodes if name not in ("acceptor-2", "gateway-1")])
time.sleep(3)
if not CONTROL:
    say(c.cli("node", "vouch", "acceptor-1", check=False))
found = until(lambda: rows(url), 20)
c.start("acceptor-2")
found = found or until(lambda: rows(url)) or unreached("the branch never opened")
verdict(found != [1, 2], f"the branch opened with {found}")
