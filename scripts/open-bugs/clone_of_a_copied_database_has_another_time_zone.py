"""In a copy over SQL, a test database that is cloned from `app` gives other answers than the same clone at the source.

Steps: the source has `timezone = 'Asia/Tokyo'` in postgresql.conf, and an order of 07:00 on 2 March. Copy it. On a
fork, do what parallel test runners do: `CREATE DATABASE test_1 TEMPLATE app`. Ask the clone for the order's day.
Expected: 2 March, as from such a clone at the source, and after an import of files. Got: 1 March, with no warning.
Control: the source is in UTC.
Cause: crates/logical/src/environment.rs stores the server's settings by `ALTER DATABASE app SET`, and Postgres does
not copy a template's settings. An import of files stores them for all roles and databases, for this very reason.
Fix to try: store them as crates/postgres/src/image/settings/store.sql does. A copy now has the tenant's superuser
for that.
"""

from lib.faults import *

source, c = Stock(version(17)), Small()
source.stop()
open(source.data + "/postgresql.conf", "a").write(f"timezone = '{'UTC' if CONTROL else 'Asia/Tokyo'}'\n")
source.start()
sql(source.owner, "create table orders as select timestamptz '2027-03-02 07:00+09' as placed")
c.cli("tenant", "import", "shop", "--from", source.reader, "--logical")


def day_in_a_clone(url, template):
    sql(psycopg.conninfo.make_conninfo(url, dbname="postgres"), f"create database test_1 template {template}")
    return one(psycopg.conninfo.make_conninfo(url, dbname="test_1"), "select placed::date::text from orders")


expected, got = day_in_a_clone(source.owner, "shop"), day_in_a_clone(c.fork("shop/pr"), "app")
say("a clone at the source says", expected, "and one in the copy", got)
verdict(got != expected, "the clone gives another day")
