"""With every controller dead, nothing wakes or forks, and none of the 14 alerts fires. `control` kills the gateway
instead.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
url = c.tenant("t")
p = Prometheus(c)
c.kill("gateway-1" if CONTROL else "controller-1")
if attempt(sql, url, "select 1", timeout=5)[0]:
    unreached("the branch still wakes")
fired = until(p.firing, 200)
say("alerts:", p.alerts())
verdict(not fired, "the only controller has been dead for 200 s, no branch wakes, and no alert fires")
