"""A copy of an `EUC_JP` database fails if its comment was written from a database in UTF-8.

Control: the comment is written from the database itself.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop("TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C'")
sql(owner if CONTROL else source.url(), "COMMENT ON DATABASE shop IS '店'")
code, printed = silt(c, "tenant", "import", "shop", "--logical", "--from", reader)
verdict(code, f"the copy fails: {printed}")
