"""A log that an earlier release saved keeps its password in object storage after the upgrade.

No recorded log has one, so one is written into it first. Needs root. Control: `silt logs` reads the log.
"""

from lib.releases import *


def logs(c):
    return glob.glob(c.dir + "/objects/server-logs/*/*/*")


def add_password(c):
    [path] = logs(c)
    text = open(path).read().replace("recorded for later releases", "CREATE ROLE r PASSWORD 'hunter2'")
    assert "hunter2" in text
    with open(path, "w") as file:
        file.write(text)


own_network()
c, _ = upgraded("version-5", add_password)
if CONTROL:
    c.cli("logs", "shop/disposable")
is_gone = until(lambda: not any(b"hunter2" in open(path, "rb").read() for path in logs(c)), 20)
verdict(not is_gone, "the password is still in object storage")
