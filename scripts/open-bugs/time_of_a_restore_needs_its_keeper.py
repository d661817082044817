"""The time to which an unwritten branch was restored is refused once the `--keep-as` branch is gone.

Control: that branch stays.
"""

from lib.disasters import *

c, _ = with_one_row()
c.fork("t/pr")
at = moment()
c.do("t/pr", "restore", {"at": at, "keep_as": "old"})
if not CONTROL:
    c.cli("branch", "delete", "t/old", "--purge")
refusal = until(lambda: c.run("url", "t/pr", "--at", at).stderr, 30)
verdict(refusal, f"the time gives: {refusal}")
