"""On Postgres 17, a read-only URL takes no login at a position just after the last login trigger was dropped.

Steps: `admin` creates a login trigger, drops it, and commits a row, in one session. Log in to a read-only URL of
that head. Then do the same at a position where a trigger refuses `app`.
Expected: the first login works, and the second is refused by the trigger.
Got: the first fails, since Postgres wants a lock to clear `dathasloginevt`, which a standby refuses.
Cause: a read-only compute is a standby, and 17.10 clears that flag even there. 18.6 does not.
Control: one ordinary login comes before the position, and clears the flag.
"""

from lib.faults import *

c = Small()
url = c.tenant("t", version(17))
sql(url, "CREATE TABLE t (n int)")
with session(c.admin("t/main")) as admin:
    admin.execute(
        "CREATE FUNCTION public.shut() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN IF session_user = 'app' THEN"
        " RAISE 'closed for repairs'; END IF; END$$"
    )
    admin.execute("CREATE EVENT TRIGGER shut ON login EXECUTE FUNCTION public.shut()")
    closed = c.lsn("t/main")
    admin.execute("DROP EVENT TRIGGER shut")
    if CONTROL:
        sql(url, "SELECT")
    admin.execute("INSERT INTO public.t VALUES (1)")
    opened = c.lsn("t/main")
after, before = (attempt(sql, c.url("t/main", at), "TABLE t") for at in (opened, closed))
say("after the drop:", after[1])
say("with the trigger:", before[1])
if before[0]:
    verdict(True, "a login trigger that refuses was skipped")
verdict(after[1] != [(1,)], "the position after the drop takes no login")
