"""A controller that starts while object storage is down wakes no branch, though the page server has all of it.

Control: the controller is not restarted.
"""

from lib.disasters import *

s3 = S3()
c, url = with_one_row(object_store=S3.URL)
c.cli("compute", "stop", "t/main")
s3.stop()
if not CONTROL:
    c.kill("controller-1")
    say(attempt(c.cli, "node", "start", "controller-1", timeout=20))
found = until(lambda: rows(url), 30)
s3.start()
until(lambda: rows(url)) or unreached("the branch does not wake with object storage either")
verdict(not found, "the branch woke only once object storage was back")
