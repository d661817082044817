"""After the first line of the Rails recipe, `silt diff --exit-code` fails for every untouched fork.

Control: no `--fork-superuser`.
"""

from lib.branches import *

c = Small()
c.tenant("shop")
if not CONTROL:
    c.cli("tenant", "update", "shop", "--fork-superuser", "true")
c.fork("shop/pr")
said = c.cli("diff", "--exit-code", "shop/main", "shop/pr", check=False)
verdict("are the same" not in said, said)
