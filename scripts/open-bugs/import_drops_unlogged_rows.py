"""The import of a cleanly stopped server's directory succeeds without the rows of its unlogged tables.

Steps: stock Postgres has an unlogged table of 1,000 rows with a serial id, and is stopped cleanly. Import its
directory.
Expected: the rows arrive, as stock Postgres keeps them. Or the import is refused and names the table.
Got: the import succeeds. The table is empty, and its sequence begins again at 1.
Cause: crates/postgres/src/image/contents.rs:267 keeps only the init fork of an unlogged relation, however the
source was stopped.
Control: the table is logged.
"""

from lib.faults import *

source, c = Stock(version(17)), Small()
sql(
    source.owner,
    f"CREATE {'' if CONTROL else 'UNLOGGED'} TABLE carts (id serial PRIMARY KEY, note text)",
    "INSERT INTO carts (note) SELECT 'n' FROM generate_series(1, 1000)",
)
source.stop()
code, printed = c.run("tenant", "import", "shop", "--from", source.data, "--database", "shop")
say(printed)
source.start()
if one(source.owner, "SELECT count(*) FROM carts") != 1000:
    unreached("the source lost the rows itself")
if code and not CONTROL and "unlogged" in printed.lower():
    verdict(False, "")
if code:
    unreached("the import failed")
url = c.url("shop/main")
got = (
    one(url, "SELECT count(*) FROM carts"),
    one(url, "SET enable_seqscan = off", "SELECT count(*) FROM carts WHERE id > 500"),
    one(url, "SELECT nextval('carts_id_seq')"),
)
say("rows, rows by index, and the next id:", got)
verdict(got != (1000, 500, 1001), f"the import succeeded with {got[0]} of 1000 rows, and the next id is {got[2]}")
