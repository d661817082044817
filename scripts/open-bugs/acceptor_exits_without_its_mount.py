"""An acceptor exits if it starts while the directory of object storage is empty. Control: it is not."""

from lib.disasters import *

c, _ = with_one_row()
c.cli("node", "stop", "acceptor-1")
if not CONTROL:
    os.rename(c.dir + "/objects", c.dir + "/unmounted")
    os.mkdir(c.dir + "/objects")
say(attempt(c.cli, "node", "start", "acceptor-1", timeout=30))
verdict(until(lambda: not c.refresh()["acceptor-1"].get("pid"), 10), "the acceptor has exited")
