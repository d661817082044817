"""Only a lagging acceptor and one with a fast clock can be asked. A fork at a time lacks a commit from before it.

Control: the third acceptor stays up, and the time is refused as ambiguous.
"""

from lib.disasters import *

c, url = with_one_row()
restart_with_clock(c, "acceptor-1", "+4")
time.sleep(5)
session = psycopg.connect(url, autocommit=True)
c.pause("acceptor-3")
session.execute("insert into t values (2)")
at = moment()
c.resume("acceptor-3")
time.sleep(5)
if not CONTROL:
    c.kill("acceptor-2")
ok, fork, _ = attempt(c.fork, "t/then", at=at)
if not ok and "ambiguous" not in fork:
    unreached(fork)
found = ok and rows(fork)
verdict(ok and found != [1, 2], f"the fork has {found}")
