"""A copy over SQL with no usable temporary directory, as in a container with a read-only root. 0.2 needed none.
Control: there is one.
"""

from lib.clients import *

source = Stock(15)
owner, reader = source.shop()
c = Cluster()
code, words = run(c, SILT, "tenant", "import", "shop", "--from", reader, TMPDIR=c.dir + ("" if CONTROL else "/none"))
say(code, words)
verdict(code, "the copy fails")
