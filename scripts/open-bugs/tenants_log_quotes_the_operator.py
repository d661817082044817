"""A tenant's token reads an operator's statement, with its constants, in the branch's log.

Steps: a session of `admin` and one of `app` update two rows in opposite orders. The session of `app` is the one
that finds the deadlock. The tenant's token reads the log.
Expected: nothing of the operator's statement.
Got: "Process N: update settings set value = 'operators-secret' ...". Postgres leaves that out of the client's error
on purpose.
Control: the operator's transaction takes the rows in the same order, so there is no deadlock, and its last
statement fails.
Cause: crates/compute/src/postmaster/output.rs:36 goes only by the pipe. The backend that finds a deadlock logs the
statements of all that are in it.
"""

from lib.access import *

c = Cluster()
url = c.tenant("shop")
sql(url, "create table settings (id int primary key, value text)", "insert into settings values (1), (2)")
operator, tenant = psycopg.connect(c.cli("url", "shop/main", "--admin")), psycopg.connect(url)
SET = "update settings set value = '{}' where id = {}"
if CONTROL:
    assert not attempt(operator.execute, SET.format("operators-secret", "1 / 0"))[0]
    assert not attempt(tenant.execute, SET.format("own", "1 / 0"))[0]
else:
    operator.execute(SET.format("first", 1))
    tenant.execute(SET.format("own", 2))
    waiting = threading.Thread(target=attempt, args=(operator.execute, SET.format("operators-secret", 2)))
    waiting.start()
    # By then the operator's backend has made its one check for a deadlock.
    time.sleep(3)
    ok, why, _ = attempt(tenant.execute, SET.format("own", 1))
    assert not ok and "deadlock" in why and "operators-secret" not in why, why
    waiting.join()
time.sleep(1)
lines = [it["text"] for it in must(c, token(c, "shop"), "GET", "/tenants/shop/branches/main/logs")["lines"]]
assert any("ERROR" in line for line in lines), lines
say(leaked := [line for line in lines if "operators-secret" in line])
verdict(leaked, "the tenant's log has the operator's statement")
