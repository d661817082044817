"""After an update of an unlogged table has filled the scratch, other sessions' small writes fail too.

Control: the compute is stopped after the update.
"""

from lib.faults import *

c = Small("--pageservers", 1, scratch_limit="16MiB", postgres_settings="autovacuum=off")
url = c.tenant("t")
sql(url, "create unlogged table sparse (line text) with (fillfactor = 40)", "create table t (n int)")
for _ in range(4):
    sql(url, "insert into sparse select repeat('x', 1000) from generate_series(1, 2400)")
    c.cli("compute", "stop", "t/main")
"No space" in str(attempt(sql, url, "update sparse set line = upper(line)")[1]) or unreached("the scratch has room")
if CONTROL:
    c.cli("compute", "stop", "t/main")
statements = ["insert into t values (1)", "select count(*) from sparse", "truncate sparse"]
tries = {it: attempt(sql, url, "set statement_timeout = '20s'", it) for it in statements}
failures = {it: error for it, (ok, error, _) in tries.items() if not ok}
verdict(failures, f"other sessions fail: {failures}")
