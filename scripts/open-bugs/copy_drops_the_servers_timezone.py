"""A copy over SQL neither takes nor names the source's time zone if that is set for the server, as on RDS or by
`initdb`.

Steps: a source with timezone = Asia/Tokyo in its configuration, and a fresh materialized view of orders by day.
Import.
Expected: the same days as in the source, or a line that names the setting.
Got: success and no such line. A query and the materialized view put the order on the day before.
Cause: crates/logical/src/sql/settings.sql reads only pg_db_role_setting, and sql/omissions.sql does not look at
pg_settings. docs/production-copy.md does not list the server's configuration among what is left out.
Control: the source has UTC.
"""

from lib.copies import *

source, c = Stock(17, *([] if CONTROL else ["timezone=Asia/Tokyo"])), Cluster()
owner, reader = source.shop()
sql(
    owner,
    "CREATE TABLE orders AS SELECT timestamptz '2026-01-01 02:00' AS at",
    "CREATE MATERIALIZED VIEW daily AS SELECT at::date AS day FROM orders",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say(printed)
if code:
    unreached("the import failed")
there, here = [sql(url, "SELECT at::date::text, day::text FROM orders, daily") for url in (owner, c.url("shop/main"))]
say("source:", there, " copy:", here)
verdict(
    there != here and "timezone" not in printed.lower(),
    "the copy has other days, and the import has not named the setting",
)
