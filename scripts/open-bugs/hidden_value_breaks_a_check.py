"""The value that Silt picks for a hidden column breaks its check. Control: the rule gives a value."""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, "CREATE TABLE people (age int NOT NULL CHECK (age > 0)); INSERT INTO people VALUES (36)")
rule = '{ value = "1" }' if CONTROL else '"hide"'
code, printed = masked_copy(c, source, reader, f"[public.people]\nage = {rule}\n")
verdict(code, f"the copy fails: {printed}")
