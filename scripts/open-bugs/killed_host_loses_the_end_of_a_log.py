"""A compute host that is killed loses the last lines of its branches' Postgres logs.

Control: the compute is stopped first.
"""

from lib.disasters import *

c, url = with_one_row()
attempt(sql, url, "table no_such_table")
until(lambda: "no_such_table" in c.cli("logs", "t/main"), 10) or unreached("the error is not logged")
if CONTROL:
    c.cli("compute", "stop", "t/main")
    time.sleep(3)
c.kill("compute-1")
c.start("compute-1")
verdict("no_such_table" not in c.cli("logs", "t/main"), "the error has gone from the log")
