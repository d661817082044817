"""A `main` that was made by a fork stops when another fork fills the storage limit. Control: the first `main`."""

from lib.branches import *

c = Small(cleanup_period="1s")
sql(c.tenant("t"), "create table s(i int)")
c.cli("tenant", "update", "t", "--storage-max", "20MiB")
if not CONTROL:  # Branches cannot be renamed, so this is how one is promoted.
    c.fork("t/next")
    c.do("t/main", "unprotect")
    c.delete("t/main")
    c.fork("t/main", "next")
noise = "(select string_agg(sha256((g || ' ' || i)::bytea), '') from generate_series(1, 32) i)"
sql(c.fork("t/pr"), f"create table big as select {noise} x from generate_series(1, 30000) g")
c.do("t/pr", "upload")
until(lambda: not attempt(c.fork, "t/z" + uuid.uuid4().hex, "pr")[0]) or unreached("the limit is not reached")
ok, said, _ = attempt(sql, c.url("t/main"), "insert into s values (1)")
verdict(not ok and "storage limit" in said, str(said))
