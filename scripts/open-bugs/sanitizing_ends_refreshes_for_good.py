"""After `silt tenant sanitize`, a masked copy can never be refreshed again, even if the command changed nothing.

Steps: copy a database over SQL, and refresh it. Run `silt tenant sanitize`, which prints "0 changes". Refresh
again.
Expected: the refresh works.
Got: "cannot be refreshed: it was made of a server's files or by an earlier release", which is not so. Nothing
undoes it: the tenant must be made anew, and its URLs and tokens are lost.
Control: no sanitizing.
Cause: crates/controller/src/tenants/mod.rs:177 turns `Sanitized::Always` into `InPart`, and branches/replace.rs:35
takes that to mean an image from an earlier release.
"""

from lib.access import *

c = Cluster()
source = c.tenant("production")
sql(source, "create table orders as select 1 id")
c.cli("tenant", "import", "shop", "--logical", "--from", source)
REFRESH = ["tenant", "import", "shop", "--refresh", "--unmasked", "--from", source]
c.cli(*REFRESH)
if not CONTROL:
    say(c.cli("tenant", "sanitize", "shop"))
sql(source, "insert into orders values (2)")
said = c.cli(*REFRESH, check=False)
rows = sql(c.url("shop/main"), "select count(*) from orders")[0][0]
say(rows, "of 2 rows;", said.splitlines()[0])
assert rows == 2 or "cannot be refreshed" in said, said
verdict(rows != 2, "the tenant can no longer be refreshed")
