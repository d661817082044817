"""A time between the last saved commit and a rescue is refused, though the rescue lost nothing.

Control: another commit follows that time.
"""

from lib.disasters import *

c, url = with_one_row()
at = moment()
if CONTROL:
    sql(url, "insert into t values (2)")
    time.sleep(3)
lose_two_disks(c)
rescue(c)
1 in rows(url) or unreached("the rescue lost the row")
ok, found, _ = attempt(lambda: rows(c.fork("t/then", at=at)))
verdict(found != [1], f"the time gives: {found}")
