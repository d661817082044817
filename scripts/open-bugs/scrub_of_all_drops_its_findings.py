"""`silt scrub` of all tenants ends when one of them is deleted meanwhile. It drops the damage that it has found, and
skips the rest. The command is paused only so that the deletion falls within it. `control` deletes nothing.
"""

from lib.nodes import *

c = Small("--pageservers", 1)
sql(c.tenant("a"), "create table t as select 1")
c.do("a/main", "upload")
[c.tenant(f"m{i}") for i in range(20)]
c.tenant("z")
flip(next(o for o in objects(c) if "/tenants/" in o and "/layers/" in o))
scrub = subprocess.Popen([SILT, "scrub"], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
atexit.register(scrub.kill)
scrub.stdout.readline()
scrub.send_signal(signal.SIGSTOP)
if not CONTROL:
    c.api("DELETE", "/tenants/z")
scrub.send_signal(signal.SIGCONT)
output = scrub.stdout.read()
say(scrub.wait(), output[-420:])
verdict("/layers/" not in output, "the damaged layer is not named")
