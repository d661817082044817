"""An import of files fails with a syntax error if a superuser owns an aggregate that takes `*`.

Steps: `postgres` creates an aggregate like count(*). Import the server's files. PostgREST's test schema has such an
aggregate, and so has Postgres's own regression database.
Expected: the import succeeds, and `app` can use the aggregate and drop it.
Got: 'cannot give away aggregate public.tally(): syntax error at or near ")"', after all files have been copied.
Cause: crates/postgres/src/image/sql/adopt_database.sql:47 puts pg_identify_object's name into ALTER AGGREGATE. That
is `tally()`, where the command wants `tally(*)`.
Control: the aggregate takes an integer.
"""

from lib.sources import *

source, c = Stock(15), Cluster()
owner, _ = source.shop()
arguments, step, call = ("int", "int8inc_any", "1") if CONTROL else ("*", "int8inc", "*")
sql(
    owner,
    f"CREATE AGGREGATE tally({arguments}) (SFUNC = {step}, STYPE = bigint, INITCOND = '0')",
    "CREATE TABLE orders AS SELECT generate_series(1, 10) AS id",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", owner)
say("exit code", code, printed[-300:])
if code and "tally" not in printed:
    unreached(printed)
if code:
    verdict(True, "a sound server cannot be imported")
url = c.url("shop/main")
verdict(
    sql(url, f"SELECT tally({call}) FROM orders") != [(10,)]
    or not attempt(sql, url, f"DROP AGGREGATE tally({arguments})")[0],
    "app cannot use the aggregate",
)
