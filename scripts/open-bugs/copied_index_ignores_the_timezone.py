"""A copy over SQL builds indexes and generated columns before the database has its time zone, so an index misses rows.

Steps: a database that always runs in Asia/Tokyo, by ALTER DATABASE. As is common there, a function that gives a
timestamp's day is declared IMMUTABLE, and has an index and a generated column. Import, with no masking.
Expected: the source's answers.
Got: success. A scan finds the order, the index does not, and the generated column has the day before.
Cause: crates/logical/src/load.rs:205 applies the settings last, and the loading sessions never have them.
Control: the database has no setting.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
if not CONTROL:
    sql(owner, "ALTER DATABASE shop SET timezone = 'Asia/Tokyo'")
sql(
    owner,
    """
    CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
    CREATE TABLE orders (at timestamptz, day date GENERATED ALWAYS AS (day_of(at)) STORED);
    INSERT INTO orders VALUES ('2026-01-01 02:00'); CREATE INDEX ON orders (day_of(at))""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
if code:
    unreached(printed)


def look(url):
    query = "SELECT count(*) FROM orders WHERE day_of(at) = '2026-01-01'"
    return {
        "by a scan": sql(url, "SET enable_indexscan = off; SET enable_bitmapscan = off", query),
        "by the index": sql(url, "SET enable_seqscan = off", query),
        "generated": sql(url, "SELECT day::text FROM orders"),
    }


there, here = look(owner), look(c.url("shop/main"))
say("source:", there)
say("copy:  ", here)
verdict(there != here, "the copy's index or generated column was computed in another time zone")
