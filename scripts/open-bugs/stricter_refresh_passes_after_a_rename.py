"""A refresh that hides a column which was kept is not refused if its table was renamed. Control: no rename."""

from lib.copies import *

source, c = Stock(17), Cluster("--pageservers", 1)
owner, reader = source.shop()
sql(owner, "CREATE TABLE users AS SELECT '+14155552671' AS phone")
rules = source.dir + "/masking.toml"


def copy(table, rule, *more):
    open(rules, "w").write(f'[public.{table}]\nphone = "{rule}"\n')
    return silt(c, "tenant", "import", "shop", "--from", reader, "--masking", rules, "--sessions", 1, *more)


copy("users", "keep")[0] == 0 or unreached("no copy")
fork = c.fork("shop/pr")
if not CONTROL:
    sql(owner, "ALTER TABLE users RENAME TO people")
code, printed = copy("users" if CONTROL else "people", "hide", "--refresh")
if code and "stricter" not in printed:
    unreached(printed)
verdict("stricter" not in printed, f"nothing was said, and a fork keeps {sql(fork, 'TABLE users')}")
