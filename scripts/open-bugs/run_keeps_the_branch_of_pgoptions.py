"""Under `silt run`, no login works if the shell names a branch in PGOPTIONS, as docs/access.md shows.

Steps: export PGOPTIONS='-c silt.branch=shop/main', the documented way for a plain role. Then run `silt run
shop/main -- psql -c 'select 1'`, and `silt psql shop/pr-1 -c 'select 1'`. Control: PGOPTIONS has only another
setting.
Expected: both open their forks. Got: "password authentication failed for shop/main, or there is no such branch".
Cause: `options` outranks the user name (crates/gateway/src/addressing.rs:16).
crates/silt/src/commands/run/environment.rs:15 lists the variables that lead elsewhere, and lacks PGOPTIONS.
crates/silt/src/commands/connect.rs:69 removes none.
"""

import sys
from lib.cluster import *

c = Cluster()
c.tenant("shop")
c.fork("shop/pr-1")
c.env["PGOPTIONS"] = "-c work_mem=5MB" + ("" if sys.argv[1:] == ["control"] else " -c silt.branch=shop/main")
outcomes = [
    attempt(c.cli, *command, "-c", "select 1")
    for command in (["run", "shop/main", "--", "psql"], ["psql", "shop/pr-1"])
]
failures = [text for ok, text, _ in outcomes if not ok]
[say(text[:250]) for text in failures]
verdict(
    any("authentication failed for shop/main" in text for text in failures), "the login went to the branch in PGOPTIONS"
)
