"""A refresh is refused as stricter if a kept column was dropped and an unrelated, masked one added.

Control: the kept column stays.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, "CREATE TABLE people AS SELECT 1 id, 'red' colour")
kept, colour = '[public.people]\nid = "keep"\n', 'colour = "keep"\n'
code, printed = masked_copy(c, source, reader, kept + colour)
code == 0 or unreached(printed)
sql(owner, "ALTER TABLE people ADD phone text" + ("" if CONTROL else ", DROP colour"))
code, printed = masked_copy(c, source, reader, kept + colour * CONTROL + 'phone = "hash"\n', "--refresh")
verdict(code, f"the refresh fails: {printed}")
