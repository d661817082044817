"""`silt diff` of equal branches fails if the source had closed template1 to PUBLIC. Control: it is open."""

from lib.imports import *

s, c = Stock(version(15)), Small()
sql(s.url(), "CREATE TABLE t ()", "SELECT" if CONTROL else "REVOKE CONNECT ON DATABASE template1 FROM PUBLIC")
s.stop()
imp(c, "shop", s.data) or unreached("no import")
c.fork("shop/f")
code, out = c.run("diff", "shop/main", "shop/f")
say(code, out)
sql(c.url("shop/f"), "CREATE TABLE more ()")
say("a real difference exits", c.run("diff", "shop/main", "shop/f", "--exit-code")[0])
verdict(code, "a diff of equal branches fails")
