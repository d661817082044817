"""In an import, `app` cannot give a new sequence to the owner's table. Control: it begins with `SET ROLE`."""

from lib.copies import *

source, c = Stock(17), Cluster()
sql(source.url(), "CREATE ROLE owner LOGIN", "CREATE DATABASE shop OWNER owner")
sql(source.url("shop", "owner"), "CREATE TABLE t (id int)")
c.cli("tenant", "import", "shop", "--from", source.url("shop"))
ok, error, _ = attempt(sql, c.url("shop/main"), *["SET ROLE owner"] * CONTROL, "CREATE SEQUENCE s OWNED BY t.id")
verdict(not ok, f"the migration fails: {error}")
