"""`silt catalog restore` does not say which later branches it could not recover.

Its "cannot recover a later branch" goes to a log that the command has not set up, and no controller repeats it. One
bit of the record of `a` is flipped, so `a` and its fork `kid` are dropped. Control: no flip.
"""

from lib.catalog import *

c = cluster()
c.tenant("t")
write(c, "t/main", 1)
last_snapshot(c)
c.fork("t/a")
write(c, "t/a", 2)
c.fork("t/kid", "a")
write(c, "t/kid", 3)
time.sleep(1)
(path,) = glob.glob(f"{c.dir}/objects/first-members/*/{c.timeline('t/a')}")
if not CONTROL:
    data = bytearray(open(path, "rb").read())
    data[-50] ^= 1
    open(path, "wb").write(data)
said = lose_catalog(c)
time.sleep(2)
said += c.log("controller-1") + "".join(
    c.cli(*a, check=False) for a in (["audit", "t"], ["audit"], ["rescue"], ["scrub", "t"], ["status"])
)
found = names(c, "t")
say(found)
verdict(
    "kid" not in found and "kid" not in said and "cannot recover" not in said, "a and kid are gone, and nothing says so"
)
