"""A transaction that writes and reads `pg_sequences` counts as an unlogged change, so a fork lacks the unlogged rows.

Control: it only writes.
"""

from lib.branches import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create table t (n int); create unlogged table u (id serial); insert into u default values")
c.cli("compute", "stop", "t/main")
with psycopg.connect(url) as session:
    session.execute("insert into t values (1)")
    if not CONTROL:
        session.execute("select * from pg_sequences")
    session.commit()
    found = sql(c.fork("t/pr"), "select count(*) from u")
verdict(found != [(1,)], "the fork's unlogged table is empty")
