"""A copy that reads as the tables' owner, which has its own time zone, does not bring the server's zone.

Control: the owner has no zone of its own.
"""

from lib.copies import *

source, c = Stock(17, "timezone=Asia/Tokyo"), Cluster()
sql(source.url(), "CREATE ROLE owner LOGIN", "CREATE ROLE web LOGIN", "CREATE DATABASE shop OWNER owner")
if not CONTROL:
    sql(source.url(), "ALTER ROLE owner SET timezone = 'Europe/Paris'")
sql(source.url("shop", "owner"), "CREATE TABLE t ()")
say(c.cli("tenant", "import", "shop", "--logical", "--from", source.url("shop", "owner")))
found = sql(as_role(c.url("shop/main"), "web"), "SHOW timezone")
verdict(found != [("Asia/Tokyo",)], f"another role has the zone {found}")
