"""The only host answers nothing for 5 s, as if starved, and its sessions end. Control: for half a second."""

from lib.faults import *

c = Small("--pageservers", 1)
client = session(c.tenant("t"))
c.pause("compute-1")
answer = background(client.execute, "select 1")
time.sleep(0.5 if CONTROL else 5)
c.resume("compute-1")
time.sleep(2)
failures = [error for ok, error, _ in (answer(), attempt(client.execute, "select 1")) if not ok]
verdict(failures, f"the session has ended: {failures}")
