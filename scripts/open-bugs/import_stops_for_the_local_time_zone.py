"""An import of files stops, after its copy, if the source has `timezone = 'localtime'`. Control: it names a zone."""

from lib.copies import *

source, c = Stock(15, f"timezone={'Asia/Tokyo' if CONTROL else 'localtime'}"), Cluster()
code, printed = silt(c, "tenant", "import", "shop", "--from", source.url())
verdict(code, f"the import fails: {printed}")
