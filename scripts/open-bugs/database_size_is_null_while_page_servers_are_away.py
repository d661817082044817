"""While page servers are away, `pg_database_size` answers NULL instead of failing.

Steps: a database has 2,250 tables, so over 8,192 relation forks, and its lengths are fetched on demand. The only
page server is paused for longer than `--read-timeout` (2 s here). A session asks for the database's size.
Expected: an error, or about 60 MB.
Got: NULL, with no error.
Cause: `opendir` fails when the listing does (`crates/preload/src/calls/directories.rs:31`), and Postgres takes any
such failure there for a directory that does not exist.
Control: the page server is not paused.
"""

import sys
from lib.cluster import *

c = Cluster("--pageservers", "1", read_timeout="2s", postgres_settings="autovacuum=off")
url = c.tenant("t")
for part in range(5):
    sql(
        url,
        f"do $$ begin for i in 1..450 loop execute format('create table t{part}_%s (a int primary key, b text)', i);"
        " end loop; end $$",
    )
c.cli("compute", "stop", "t/main")
session = psycopg.connect(url, autocommit=True)
session.execute("select pg_database_size('template1'), has_database_privilege('app', 'connect')")
if "control" not in sys.argv:
    c.pause("pageserver-1")
ok, answer, _ = attempt(lambda: session.execute("select pg_database_size('app')").fetchone()[0])
say(answer)
verdict(ok and (answer or 0) < 40e6, f"the size is {answer}")
