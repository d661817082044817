"""`silt scrub` passes a branch whose object of times is gone. Control: the object is damaged instead."""

from lib.disasters import *

c, url = with_one_row()
c.cli("compute", "stop", "t/main")
c.cli("branch", "upload", "t/main")
paths = until(lambda: glob.glob(c.home("t/main") + "/dates/*")) or unreached("no times are uploaded")
c.cli("scrub", "t")
for path in paths:
    os.truncate(path, 3) if CONTROL else os.remove(path)
scrub = c.run("scrub", "t")
say(scrub.stdout, scrub.stderr)
verdict(scrub.returncode == 0, "the scrub finds nothing")
