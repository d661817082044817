"""After two restores, the refusal of a time says that the present history began at the first restore.

It misleads just when somebody is hunting for the right moment: the time that it gives is refused too, with another
beginning.
Steps: commit three rows, restore to the second, wait, restore to the first, and ask for the moment of the third.
Expected: a moment just after the stated beginning can be read. Got: it is refused, as before "the present history".
Control: only the second restore.
Cause: `left_behind` (crates/controller/src/history/times.rs) prints the end of the era around the time, not of the
last era.
Fix to try: say that the branch left that time's history then, or print the end of the last of the adjoining eras.
"""

from datetime import datetime, timedelta, timezone

from lib.faults import *

c = Small("--pageservers", 1)
url = c.tenant("shop")
sql(url, "CREATE TABLE t (i int)")


def commit():
    sql(url, "INSERT INTO t VALUES (1)")
    time.sleep(0.5)
    moment = datetime.now(timezone.utc).isoformat()
    time.sleep(0.5)
    return moment


first, second, third = commit(), commit(), commit()
if not CONTROL:
    c.cli("branch", "restore", "shop/main", "--at", second, "--keep-as", "one")
    commit()
    time.sleep(2)
c.cli("branch", "restore", "shop/main", "--at", first, "--keep-as", "two")
commit()
code, said = c.run("lsn", "shop/main", "--at", third)
say(said)
code or unreached("the time is not refused")
began = re.search(r"present history, which began at (\S+)Z;", said)
if began:
    soon_after = datetime.fromisoformat(began[1] + "+00:00") + timedelta(seconds=1)
    code, said = c.run("lsn", "shop/main", "--at", soon_after.isoformat())
    say(said)
verdict(began and code, "the stated beginning is not the present history's")
