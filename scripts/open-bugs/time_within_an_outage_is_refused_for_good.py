"""A time within a past outage of two acceptors stays refused, though all three are up again.

Steps: one acceptor is killed and one is paused, for 6 s. A commit waits, and is acknowledged when they return.
Expected: a fork at a time within the outage has the rows from before it. Got: "is ambiguous", also after later
commits.
Control: no commit waits.
"""

import sys


from lib.disasters import *

c, url = with_one_row()
session = psycopg.connect(url)
session.execute("select 1")
write = "select pg_sleep(2)" + "; insert into t values (2); commit" * ("control" not in sys.argv)
waiting = threading.Thread(target=lambda: say("the statement:", attempt(session.execute, write)[::2]))
waiting.start()
time.sleep(0.3)
c.kill("acceptor-3")
c.pause("acceptor-2")
time.sleep(4)
at = moment()
c.resume("acceptor-2")
waiting.join()
c.start("acceptor-3")
assert until(lambda: set(states(c).values()) == {"up"})
sql(url, "insert into t values (3)")
time.sleep(20)
ok, answer, _ = attempt(lambda: rows(c.fork("t/past", at=at)))
say("20 s after all are up:", answer)
verdict(answer != [1], "a time within the outage is refused")
