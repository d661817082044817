"""A hash leaves the integers 0 and -1 as they are. Control: the values are large."""

from lib.copies import *

values = [123456789, -123456789] if CONTROL else [0, -1]
source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, f"CREATE TABLE accounts AS SELECT unnest(ARRAY{values}) balance")
code, printed = masked_copy(c, source, reader, '[public.accounts]\nbalance = "hash"\n')
code == 0 or unreached(printed)
kept = [it for (it,) in sql(c.url("shop/main"), "SELECT balance FROM accounts") if it in values]
verdict(kept, f"these are not masked: {kept}")
