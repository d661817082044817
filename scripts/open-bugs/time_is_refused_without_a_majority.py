"""Without a majority of acceptors, a saved moment can be read by its LSN, but not by its time.

Control: only one acceptor is down.
"""

from lib.disasters import *

c, url = with_one_row()
at, lsn = moment(), c.lsn("t/main")
sql(url, "insert into t values (2)")
rows(c.url("t/main", c.lsn("t/main"))) == [1, 2] or unreached("the page server lacks the commit")
c.kill(*(TWO[:1] if CONTROL else TWO))
rows(c.url("t/main", lsn)) == [1] or unreached("the LSN does not read")
ok, found, _ = attempt(lambda: rows(c.url("t/main", at)))
verdict(found != [1], f"the time gives: {found}")
