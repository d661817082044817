"""A time within a slow commit stays refused, though the one acceptor that was away is back.

Steps: one acceptor is killed. Another takes a second longer than the third over one commit. Then the first returns.
Expected: a fork at a time within that second has the rows from before the commit. Got: "is ambiguous".
Control: no acceptor is killed. The other two then save the commit at once, so the fork has it.
"""

from lib.disasters import *

c, url = with_one_row()
session = psycopg.connect(url, autocommit=True)
if not CONTROL:
    c.kill("acceptor-3")
slow = threading.Thread(target=session.execute, args=["select pg_sleep(1); insert into t values (2)"])
slow.start()
time.sleep(0.5)
c.pause("acceptor-2")
time.sleep(1)
at = moment()
time.sleep(0.5)
c.resume("acceptor-2")
slow.join()
if not CONTROL:
    c.start("acceptor-3")
assert until(lambda: set(states(c).values()) == {"up"})
sql(url, "insert into t values (3)")
time.sleep(10)
ok, answer, _ = attempt(lambda: rows(c.fork("t/past", at=at)))
say("10 s after all are up:", answer)
verdict(answer != ([1, 2] if CONTROL else [1]), "a time within the slow commit is refused")
