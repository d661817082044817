"""A step `create` with `from: masked`, and a later step `reset` that gives no `from`, as was enough in 0.2. action.yml
fills in `main`, so the fork is deleted and the pull request gets main's unmasked rows. Exit 0.

Control: the reset gives `from: masked` too.
"""

from lib.clients import *
import re

default = re.search(r"\n  from:\n.*\n    default: (.*)", open(ACTION_DIR + "/action.yml").read())
c = Cluster()
sql(c.tenant("shop"), "create table people as select 'real' as name")
sql(c.fork("shop/masked"), "update people set name = 'masked'")
token = c.cli("token", "create", "--tenant", "shop", "--forks-only").split()[0]
code, words, url = action(c, token, "create", FROM="masked")
if code:
    unreached(words)
code, words, url = action(c, token, "reset", FROM="masked" if CONTROL else default[1].strip('"') if default else "")
rows = url and sql(url, "table people")
say(code, words, rows)
verdict(rows == [("real",)], "the pull request got main's rows")
