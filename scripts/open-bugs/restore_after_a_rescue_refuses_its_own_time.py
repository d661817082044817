"""A branch that was rescued, and then restored to a time before the rescue, refuses that time.

Control: it was not rescued.
"""

from lib.disasters import *

c, url = with_one_row()
at = moment()
sql(url, "insert into t values (2)")
time.sleep(3)
if not CONTROL:
    lose_two_disks(c)
    rescue(c)
c.cli("branch", "unprotect", "t/main")
c.do("t/main", "restore", {"at": at, "keep_as": "old"})
refusal = until(lambda: c.run("url", "t/main", "--at", at).stderr, 30)
verdict(refusal, f"the time gives: {refusal}")
