"""After a rescue, a fork at a time lacks a commit that was saved before it, since the survivor got that late.

Control: the survivor does not lag.
"""

from lib.disasters import *

c, url = with_one_row()
session = psycopg.connect(url, autocommit=True)
if not CONTROL:
    c.pause("acceptor-3")
session.execute("insert into t values (2)")
at = moment()
c.resume("acceptor-3")
for n in (3, 4):
    time.sleep(2)
    session.execute(f"insert into t values ({n})")
rows(c.url("t/main", at)) == [1, 2] or unreached("the time is wrong before the rescue")
time.sleep(2)
lose_two_disks(c)
rescue(c)
ok, fork, _ = attempt(c.fork, "t/then", at=at)
if not ok:
    unreached(fork)
found = rows(fork)
verdict(found != [1, 2], f"the fork has {found}")
