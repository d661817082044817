"""`silt diff` shows a database that is closed to `app` as a change in a fork with a superuser.

Control: both sides are such forks.
"""

from lib.copies import *

c = Cluster()
c.tenant("t")
c.cli("tenant", "update", "t", "--fork-superuser", "true")
admin = c.cli("url", "t/main", "--admin").splitlines()[0]
sql(admin, "CREATE DATABASE closed", "REVOKE ALL ON DATABASE closed FROM PUBLIC")
c.fork("t/one")
c.fork("t/two")
code, printed = silt(c, "diff", "--exit-code", "t/one" if CONTROL else "t/main", "t/two")
code == 0 or "closed" in printed or unreached(printed)
verdict(code, f"an untouched fork differs: {printed}")
