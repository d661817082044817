"""On Postgres 17, a cancelled CREATE DATABASE can wait for itself for ever, and new sessions' queries with it.

Steps: no page cache, and small shared buffers. `CREATE DATABASE ... STRATEGY FILE_COPY` waits for its checkpoint,
which is made slow by pausing the checkpointer. Meanwhile another session's reads push `pg_tablespace` out of the
buffers. The page server is paused, and the statement's timeout fires while it reads that page. The page server goes
on. After 15 s a new session reads one row.
Expected: the statement is cancelled, and the new session is answered, as on Postgres 18.
Got: the statement stays in `BufferIo`. The planner reads `pg_tablespace`, so the new session's query hangs too.
Cause: `journal/bugs/cancel-left-a-buffer-busy.md` was mended for 15 only
(`crates/preload/src/postgres/interrupts.rs:54`). 17 releases the buffer as the transaction aborts. But before that,
the failed CREATE DATABASE scans `pg_tablespace` again, and waits for its own unfinished read.
Control: the other session reads nothing, so the timeout fires in the read of another page.
"""

import os
import sys
from lib.cluster import *

c = Cluster("--pageservers", "1", shared_buffers="2MiB", page_cache="0", postgres_settings="autovacuum=off")
c.cli("tenant", "create", "t", "--postgres", 17)
url, admin = c.url("t/main"), c.cli("url", "t/main", "--admin")
sql(
    url,
    "create table t (id int primary key, b text)",
    "insert into t select g, repeat('x', 1000) from generate_series(1, 20000) g",
)
creator, watcher, reader = (psycopg.connect(it, autocommit=True) for it in (admin, admin, url))
creator.execute("create database warm strategy file_copy")  # Fills the session's caches of the catalogs.
reader.execute("set enable_seqscan = off; set enable_bitmapscan = off")


def waits_for():
    return watcher.execute("select wait_event from pg_stat_get_activity(null) where query like 'create%'").fetchall()


def checkpointers():
    """Among the descendants of this cluster's host."""
    children, found, left = {}, [], [c.pid("compute-1")]
    for pid in filter(str.isdigit, os.listdir("/proc")):
        ok, stat, _ = attempt(lambda: open(f"/proc/{pid}/stat").read())
        if ok and stat:
            children.setdefault(int(stat.rsplit(")", 1)[1].split()[1]), []).append(int(pid))
    while left:
        pid = left.pop()
        left += children.get(pid, [])
        if attempt(lambda: open(f"/proc/{pid}/cmdline").read())[1].startswith("postgres: checkpointer"):
            found.append(pid)
    return found


paused = checkpointers()
c.paused.update(paused)
for pid in paused:
    os.kill(pid, signal.SIGSTOP)

creator.execute("set statement_timeout = '10s'")
began, result = time.time(), []
create = threading.Thread(
    target=lambda: result.append(attempt(creator.execute, "create database d strategy file_copy")), daemon=True
)
create.start()
time.sleep(1)
if "control" not in sys.argv:
    reader.execute("select sum(length(b)) from t where id > 0")
assert waits_for() == [("CheckpointStart",)] and time.time() - began < 8, "the statement is not at its checkpoint"
c.pause("pageserver-1")
for pid in paused:
    os.kill(pid, signal.SIGCONT)
time.sleep(began + 13 - time.time())
c.resume("pageserver-1")
create.join(15)
say("CREATE DATABASE:", result or waits_for())
ok, answer, _ = attempt(sql, url, "set statement_timeout = '10s'", "select id from t where id = 1")
say("a new session:", answer)
verdict(create.is_alive(), "the statement never ends" + ("" if ok else ", and a new session's query hangs"))
