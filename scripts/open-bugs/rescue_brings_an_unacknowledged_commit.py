"""A commit that reached only one acceptor, and was never acknowledged, appears after a rescue.

Control: that commit is not sent.
"""

from lib.disasters import *

c, url = with_one_row()
session = psycopg.connect(url)
session.execute("insert into t values (2)")
for name in TWO:
    c.pause(name)
if not CONTROL and attempt(session.commit)[0]:
    unreached("the commit was acknowledged")
lose_two_disks(c)
rescue(c)
kept = rows(url)
verdict(2 in kept, f"the rescue kept {kept}")
