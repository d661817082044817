"""A rotation kills a Postgres that makes no progress for 30 s, which empties its unlogged tables.

A paused checkpointer stands for a statement that ignores signals. Control: it is paused for 5 s, not 45.
"""

from lib.faults import *

c = Small("--pageservers", 1)
sql(c.tenant("t"), "create unlogged table u as select generate_series(1, 1000)")
checkpointer = pid_of(c, "t/main", "checkpointer")
hold(c, checkpointer)
rotation = background(c.run, "branch", "rotate-password", "t/main")
rotation(5 if CONTROL else 45)
release(c, checkpointer)
rotation()[0] or unreached("the rotation does not end")
count = one(c.url("t/main"), "select count(*) from u")
verdict(count != 1000, f"{count} of 1000 unlogged rows are left")
