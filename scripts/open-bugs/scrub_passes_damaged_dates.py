"""One bit flips in a branch's object of dates. No time that it covers can be read, forked or restored, and scrub calls
the tenant sound. `control` flips a bit of a layer instead, which scrub names.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
url = c.tenant("t")
sql(url, "create table t as select 1 n")
time.sleep(0.5)
moment = now()
time.sleep(0.5)
sql(url, "insert into t values (2)")
c.do("t/main", "compute/stop")
c.do("t/main", "upload")
found = until(
    lambda: [o for o in objects(c) if "/tenants/" in o and ("/layers/" if CONTROL else "/dates/") in o and "#" not in o]
) or unreached("no such object")
time.sleep(3)
flip(found[0])
ok, answer, _ = attempt(c.fork, "t/past", at=moment)
say(ok or answer)
scrub = c.run("scrub", "t")
say(scrub.returncode, scrub.stdout)
verdict(scrub.returncode == 0 and not ok, "a fork at a time fails as damaged, and scrub finds nothing")
