"""A fork's first write puts an object, however briefly the fork lives. Control: nobody connects to it."""

from lib.disasters import *

c, _ = with_one_row()
url = c.fork("t/f")
if not CONTROL:
    sql(url, "insert into t values (2)")
timeline = c.timeline("t/f")
found = until(lambda: [os.path.relpath(path, c.dir) for path in objects(c) if timeline in path], 3)
verdict(found, f"the fork has put {found}")
