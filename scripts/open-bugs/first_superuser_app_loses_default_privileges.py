"""With a first superuser named `app`, its default privileges still stay with admin. Control: it is named `postgres`."""

from lib.imports import *

first = "postgres" if CONTROL else "app"
s, c = Stock(version(17), initdb=("-U", first)), Small()
u = s.url("postgres", first)
sql(u, "CREATE ROLE web LOGIN; CREATE TABLE t (); ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO web")
s.stop()
imp(c, "shop", s.data) or unreached("no import")
s.start()
a, b = [
    one(x, f"SET ROLE {first}", "CREATE TABLE later ()", "SELECT has_table_privilege('web', 'later', 'select')")
    for x in (u, c.url("shop/main"))
]
say("source", a, "tenant", b)
verdict(a != b, "default privileges lapsed")
