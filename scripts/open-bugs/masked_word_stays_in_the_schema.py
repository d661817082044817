"""A masked surname stays in a view's definition. Control: the value is a mail address."""

from lib.copies import *

value = "lovelace@example.com" if CONTROL else "Lovelace"
source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, f"CREATE TABLE people AS SELECT '{value}'::text name")
sql(owner, f"CREATE VIEW chosen AS SELECT * FROM people WHERE name = '{value}'")
code, printed = masked_copy(c, source, reader, '[public.people]\nname = "hash"\n', "--partial")
code == 0 or unreached(printed)
[(definition,)] = sql(c.url("shop/main"), "SELECT pg_get_viewdef('chosen')")
verdict(value in definition, f"the view has the original: {definition}")
