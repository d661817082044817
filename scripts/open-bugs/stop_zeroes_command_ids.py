"""After a clean stop, `cmin` reads zero. Stock Postgres keeps it.

Control: nothing stops.
"""

from lib.disasters import *

c, url = with_one_row()
sql(url, "begin", *[f"insert into t values ({n})" for n in (2, 3, 4)], "commit")
query = "select cmin::text from t where n > 1 order by n"
before = sql(url, query)
if not CONTROL:
    cold(c)
after = sql(url, query)
verdict(after != before, f"cmin was {before}, and is {after}")
