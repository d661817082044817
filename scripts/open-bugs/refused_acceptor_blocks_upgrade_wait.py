"""An acceptor that is started under a new name exits at once, but its name has joined, and blocks `silt upgrade wait`.
Control: none is started.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
c.cli("node", "stop", "acceptor-1")
for _ in range(0 if CONTROL else 5):
    serve(c, "acceptor", "renamed", "acceptor-1").wait(20) or unreached("it is not refused")
c.start("acceptor-1")
time.sleep(5)
wait = c.run("upgrade", "wait", "--timeout", "20s")
if wait.returncode:
    say(c.cli("node", "remove", "renamed"), c.cli("upgrade", "wait", "--timeout", "30s"))
verdict(wait.returncode, wait.stderr.strip())
