"""An import of a running server silently sets back the sequence of an unlogged table that is empty just then.

Steps: an unlogged queue has a `serial` key. A worker has moved its 1,000 rows to a logged table, which keeps the
ids. Import the running server, without `--partial`. Put one more job through the queue.
Expected: the job gets the id 1,001, as at the source, or else the import stops and names the sequence.
Got: the import succeeds and names nothing. The job gets the id 1, which the logged table then has twice.
Control: the server is stopped cleanly, and its directory is imported.
Cause: `UNLOGGED` in crates/postgres/src/image/lost_rows.rs passes over a sequence that an unlogged table owns,
since that table would be named. But a table without rows is not named, and no base backup has its sequence's value.
Fix to try: ask `is_called` of every unlogged sequence. Better, read each one's value in the survey, and `setval` it
in the copy.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
JOB = (
    "insert into inbox (body) values ('job')",
    "with moved as (delete from inbox returning *) insert into done table moved",
    "select max(id), count(*) - count(distinct id) from done",
)
sql(
    source.owner,
    "create unlogged table inbox (id serial primary key, body text); create table done (id int, body text)",
    "insert into inbox (body) select 'job' from generate_series(1, 1000)",
    JOB[1],
)
if CONTROL:
    source.stop()
code, printed = c.run("tenant", "import", "shop", "--from", source.data if CONTROL else source.owner)
if code:
    "inbox" in printed or unreached(printed)
    verdict(False, "the import stops, and names it")
if CONTROL:
    source.start()
expected, got = sql(source.owner, *JOB), sql(c.url("shop/main"), *JOB)
say("the highest id, and the ids that repeat: at the source", expected, "and in the tenant", got)
verdict(got[0][1] > 0, "the tenant gives out an id again")
