"""A rotation fails for a dead host that had the read-only compute of an earlier branch with the same name.

Control: the new branch has another name.
"""

from lib.disasters import *

c, _ = with_one_row()
sql(c.fork("t/pr"), "insert into t values (2)")
reader = psycopg.connect(c.url("t/pr", c.lsn("t/pr")))
c.cli("compute", "stop", "t/main")
c.kill("compute-1")
say(c.run("branch", "delete", "t/pr", "--purge").stderr)
name = "t/other" if CONTROL else "t/pr"
until(lambda: c.fork(name)) or unreached("the name is not free")
rotation = c.run("branch", "rotate-password", name)
verdict(rotation.returncode, f"the rotation fails: {rotation.stderr}")
