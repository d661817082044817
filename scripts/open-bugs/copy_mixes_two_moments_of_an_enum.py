"""A copy over SQL has an enum's labels from its snapshot, and its rows' labels from later. No lock or check notices.

Steps: an enum was made with two labels the wrong way round. While the import runs, a migration swaps them by RENAME
VALUE.
Expected: the state before that migration, the state after it, or a failure.
Got: success, with a state that the source never had: the type from before and the row from after, so the row has
another place in the type's order. A plain rename fails the load instead.
Cause: Postgres prints a label by the present catalog, whatever the snapshot. crates/logical/src/snapshot.rs:79-97
checks only pg_namespace for that, and only before the rows are read.
Control: the migration runs before the import.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, "CREATE TYPE level AS ENUM ('high', 'low'); CREATE TABLE alerts AS SELECT 'high'::level")


def look(url):
    return sql(url, "SELECT level::text, enum_range(level)::text, level = enum_first(level) FROM alerts")


def migrate():
    sql(
        owner,
        """ALTER TYPE level RENAME VALUE 'high' TO 'x'; ALTER TYPE level RENAME VALUE 'low' TO 'high';
        ALTER TYPE level RENAME VALUE 'x' TO 'low'""",
    )


before = look(owner)
if CONTROL:
    migrate()
run = subprocess.Popen(
    [SILT, "tenant", "import", "shop", "--from", reader],
    env=c.env,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
atexit.register(run.kill)
if not run.stdout.readline().startswith("Leaving out"):
    unreached("the import did not get to its load")
run.send_signal(signal.SIGSTOP)  # Stands for the time that a larger source takes.
if not CONTROL:
    migrate()
run.send_signal(signal.SIGCONT)
say(run.communicate(timeout=200)[0].strip())
if run.returncode:
    unreached("the import failed") if CONTROL else verdict(False, "")
after, copy = look(owner), look(c.url("shop/main"))
say("before:", before, " after:", after, " copy:", copy)
verdict(copy not in (before, after), "the copy has a state that the source never had")
