"""On Postgres 17, a wait for page servers does not give way to `transaction_timeout`.

Steps: no page cache, and the only page server is paused for 15 s. A session with `transaction_timeout = 1s` reads a
table. It is in no critical section.
Expected: the session ends after about a second, and its locks go.
Got: it ends only when the page server is back, or after `--read-timeout` (2 minutes).
Cause: `is_cancelled` (`crates/preload/src/postgres/interrupts.rs:14`) looks at `ProcDiePending` and
`QueryCancelPending`. This timeout sets `TransactionTimeoutPending`.
Control: `statement_timeout` in its place.
"""

import sys
from lib.cluster import *

setting = "statement_timeout" if "control" in sys.argv else "transaction_timeout"
c = Cluster("--pageservers", "1", page_cache="0")
c.cli("tenant", "create", "t", "--postgres", 17)
url = c.url("t/main")
sql(url, "create table t with (autovacuum_enabled = off) as select generate_series(1, 100000) g")
c.cli("compute", "stop", "t/main")
session = psycopg.connect(url, autocommit=True)
session.execute("select * from t limit 1")
session.execute(f"set {setting} = '1s'")
c.pause("pageserver-1")
thaw = threading.Timer(15, c.resume, ["pageserver-1"])
thaw.daemon = True
thaw.start()
ok, error, seconds = attempt(session.execute, "select count(*) from t")
say(error, seconds)
assert not ok, "the read did not wait"
verdict(seconds > 12, f"a {setting} of 1 s took effect after {seconds} s")
