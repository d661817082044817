"""A host that shuts down kills a stop that makes no progress for ten minutes, which empties its unlogged tables.

A paused checkpointer stands for a statement that ignores signals. Control: it is paused for 45 s.
"""

from lib.faults import *

c = Small("--pageservers", 1)
sql(c.tenant("t"), "create unlogged table u as select generate_series(1, 1000)")
checkpointer, host = pid_of(c, "t/main", "checkpointer"), c.pid("compute-1")
hold(c, checkpointer)
os.kill(host, signal.SIGTERM)
until(lambda: not title(host), 45 if CONTROL else 720)
release(c, checkpointer)
until(lambda: not title(host)) or unreached("the host does not end")
c.start("compute-1")
[(count,)] = until(lambda: sql(c.url("t/main"), "select count(*) from u")) or unreached("the branch does not wake")
verdict(count != 1000, f"{count} of 1000 unlogged rows are left")
