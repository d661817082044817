"""A copy over SQL leaves out an index whose concurrent build was interrupted, and does not say so.

Steps: CREATE UNIQUE INDEX CONCURRENTLY meets a statement_timeout in its last wait. The index is invalid, but
refuses duplicates. Import over SQL.
Expected: a refusal, or at least a line that names the index.
Got: success, and no word of it. The copy takes a duplicate that the source refuses. The migration, run again,
passes on the copy, and fails on the source with "already exists".
Cause: crates/logical/src/snapshot.rs:101 takes the schema from pg_dump, which skips invalid indexes.
sql/omissions.sql does not look for them.
Control: the build ends.
"""

from lib.sources import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, "CREATE TABLE people (mail text); INSERT INTO people VALUES ('a'), ('b')")
BUILD = "CREATE UNIQUE INDEX CONCURRENTLY one_mail ON people (mail)"
with psycopg.connect(owner) as report:
    if not CONTROL:
        report.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        report.execute("SELECT 1")
    attempt(sql, owner, "SET statement_timeout = '5s'", BUILD)
state = sql(owner, "SELECT indisready, indisvalid FROM pg_index WHERE indexrelid = 'one_mail'::regclass")
if state != [(True, CONTROL)]:
    unreached(state)

code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say("exit code", code, printed)
if "one_mail" in printed:
    verdict(False, "")
if code:
    unreached(printed)


def look(url):
    return {
        "a duplicate is taken": attempt(sql, url, "BEGIN", "INSERT INTO people VALUES ('a')", "ROLLBACK")[0],
        "the migration passes": attempt(sql, url, BUILD)[0],
    }


there, here = look(owner), look(c.url("shop/main"))
say("source:", there)
say("copy:  ", here)
verdict(there != here, "the copy lacks a unique index, and nothing was named")
