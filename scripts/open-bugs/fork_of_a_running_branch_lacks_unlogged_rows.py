"""A fork of a running branch has empty unlogged tables, and its sequences skip. Control: the branch is stopped."""

from lib.branches import *

c = Small("--pageservers", 1)
sql(c.tenant("t"), "create unlogged table u as select 1", "create sequence s", "select nextval('s')")
if CONTROL:
    c.cli("compute", "stop", "t/main")
[(count, value)] = sql(c.fork("t/f"), "select count(*), nextval('s') from u")
verdict((count, value) != (1, 2), f"the fork has {count} of 1 rows, and its sequence gives {value} after 1")
