"""An import of files stops if the source's `search_path` is not UTF-8. Control: it is ASCII."""

from lib.copies import *

source, c = Stock(17, initdb=["-E", "LATIN1", "--locale=C"]), Cluster()
source.stop()
with open(source.data + "/postgresql.conf", "a", encoding="latin1") as file:
    file.write(f"search_path = '{'cafe' if CONTROL else 'café'}, public'\n")
code, printed = silt(c, "tenant", "import", "shop", "--from", source.data)
verdict(code, f"the import fails: {printed}")
