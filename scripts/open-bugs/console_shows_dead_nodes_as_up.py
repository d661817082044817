"""While its controller hangs, the console's Nodes page shows every node as up, with no sign that it is old.

Steps: open Nodes; pause the controller; kill an acceptor; watch for 30 s. Control: no pause.
"""

from lib.console import *

c = Small()
b = Browser(c)
b.click("a[href='#/nodes']")


def shown():
    return next((r[2] for r in b.rows() if r[0] == "acceptor-1"), None)


until(lambda: shown() == "up") or unreached("no page")
if not CONTROL:
    c.pause("controller-1")
os.kill(c.pid("acceptor-1"), signal.SIGKILL)
time.sleep(1)
before = b.text()
verdict(
    not until(lambda: shown() != "up" or b.value("#notice") or (not CONTROL and b.text() != before), 30),
    "30 s later all is up, with no notice",
)
