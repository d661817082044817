"""A copy over SQL leaves out a table that belongs to an extension, with all its rows, and names nothing.

Steps: the source has a table of 100 rows, and `ALTER EXTENSION citext ADD TABLE` has made it a member. Import the
source.
Expected: the table arrives, or the import is refused and names it.
Got: the import succeeds, and the table does not exist. It is not in what the import prints.
Cause: `pg_dump` and crates/logical/src/sql/relations.sql:26-27 pass over every member of an extension.
crates/logical/src/sql/omissions.sql:13-15 names only those in `extconfig`. Nothing checks that CREATE EXTENSION
made the rest.
Control: the table is no member.
"""

from lib.faults import *

source, c = Stock(), Small()
sql(
    source.owner,
    "CREATE EXTENSION citext",
    "CREATE TABLE synonyms AS SELECT n, ('word ' || n)::citext AS word FROM generate_series(1, 100) n",
)
if not CONTROL:
    sql(source.owner, "ALTER EXTENSION citext ADD TABLE synonyms")
code, printed = c.run("tenant", "import", "shop", "--from", source.reader)
say(printed)
if code and not CONTROL and "synonyms" in printed:
    verdict(False, "")
if code:
    unreached("the import failed")
ok, rows, _ = attempt(one, c.url("shop/main"), "SELECT count(*) FROM synonyms")
say("in the copy:", rows)
if not ok and "does not exist" not in rows:
    unreached(rows)
verdict(rows != 100 and "synonyms" not in printed, "the table is gone, and the import did not name it")
