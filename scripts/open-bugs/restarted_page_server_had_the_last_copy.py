"""Two acceptors' disks are lost while the third lags. A restart of the page server then loses a saved commit.

Control: the rescue comes without a restart.
"""

from lib.disasters import *

c, url = with_one_row()
c.cli("node", "stop", "acceptor-3")
sql(url, "insert into t values (2)")
rows(c.url("t/main", c.lsn("t/main"))) == [1, 2] or unreached("the page server lacks the commit")
lose_two_disks(c)
if not CONTROL:
    c.kill("pageserver-1")
    c.start("pageserver-1")
rescue(c)
kept = rows(url)
verdict(kept != [1, 2], f"the rescue kept {kept}")
