"""A failed run lists no slowest statements if the tenant's `search_path` names no schema that exists.

Control: it names `public`.
"""

from lib.faults import *

c = Small("--pageservers", 1)
c.tenant("t")
sql(c.url("t/main"), f"alter database app set search_path = {'public' if CONTROL else 'absent'}")
code, printed = c.run("run", "t/main", "--", "sh", "-c", "psql -c 'select pg_sleep(1)' >/dev/null && exit 3")
code == 3 or unreached(printed)
verdict("pg_sleep" not in printed, f"the run lists no statement: {printed}")
