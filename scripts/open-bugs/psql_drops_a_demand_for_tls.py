"""With PGSSLMODE=require and a gateway without TLS, 0.2's `silt psql` refuses. Now it removes the variable and
connects in the clear.

Control: stock psql with the branch's URL.
"""

from lib.clients import *

c = Cluster()
url = c.tenant("shop")
code, words = run(
    c, *(["psql", url] if CONTROL else [SILT, "psql", "shop/main", "--"]), "-Xc", "\\conninfo", PGSSLMODE="require"
)
say(words)
verdict(code == 0 and "SSL connection" not in words, "connected without TLS")
