"""A controller that is killed while it makes a tenant's image leaves a `silt-image-*` directory.

Control: it is killed afterwards.
"""

from lib.nodes import *


def left():
    return glob.glob(temporary + "/silt-image-*") + glob.glob(c.dir + "/controller-1/**/silt-image-*", recursive=True)


temporary = scratch("temporary")
os.environ["TMPDIR"] = temporary
c = Small("--pageservers", 1)
creation = threading.Thread(target=attempt, args=(c.tenant, "t"))
creation.start()
while creation.is_alive() and (CONTROL or not left()):
    time.sleep(0.01)
CONTROL or left() or unreached("no such directory was seen")
c.kill("controller-1")
c.start("controller-1")
c.tenant("later")
verdict(not until(lambda: not left(), 15), f"{left()} is still there")
