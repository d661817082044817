"""`silt diff --exit-code` succeeds although two schemas differ in a database that `app` may not enter.

Control: the database stays open.
"""

from lib.disasters import *

c, url = with_one_row()
sql(url, "create database other")
fork = c.fork("t/pr")
sql(psycopg.conninfo.make_conninfo(fork, dbname="other"), "create table added (n int)")
if not CONTROL:
    for branch in (url, fork):
        sql(branch, "alter database other allow_connections false")
diff = c.run("diff", "t/main", "t/pr", "--exit-code")
say(diff.stdout, diff.stderr)
verdict(diff.returncode == 0, "the new table is not reported")
