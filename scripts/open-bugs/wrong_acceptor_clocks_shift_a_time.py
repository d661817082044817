"""With two acceptors' clocks 4 s ahead, a fork at a time lacks a commit that was saved before it.

Control: only one clock is ahead.
"""

from lib.disasters import *

c, url = with_one_row()
for name in TWO[:1] if CONTROL else TWO:
    restart_with_clock(c, name, "+4")
time.sleep(5)
sql(url, "insert into t values (2)")
at = moment()
time.sleep(5)
found = rows(c.fork("t/then", at=at))
verdict(found != [1, 2], f"the fork has {found}")
