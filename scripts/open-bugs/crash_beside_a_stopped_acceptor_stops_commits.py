"""An acceptor's machine crashes while another is down. Two intact disks run again, and the branch takes no commit.

Control: only the acceptor's process crashes.
"""

from lib.disasters import *

c, url = with_one_row()
c.kill(*TWO)
if not CONTROL:
    forget_boot(c, "acceptor-1")
c.start("acceptor-1")


def commit():
    return sql(url, "insert into t values (2) returning n", timeout=15)


has_committed = until(commit, 30)
c.start("acceptor-2")
until(commit) or unreached("the branch takes no commit with all three either")
verdict(not has_committed, "commits waited for the third acceptor")
