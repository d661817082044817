"""The page servers are replaced one by one, by drain, stop and remove, while an export runs. It hangs for 2 minutes
and breaks off, though the new ones serve. `control` replaces them before the export begins.
"""

from lib.nodes import *

c = Small("--pageservers", 2)
url = c.tenant("t")
sql(url, "create table t as select g, md5(g::text) from generate_series(1, 500000) g")


def replace():
    c.cli("up", "--detach", "--pageservers", 4)
    for n in "pageserver-1", "pageserver-2":
        c.cli("node", "drain", n)
        c.cli("node", "stop", n)
        until(lambda: c.cli("node", "remove", n)) or unreached("not removed")


if CONTROL:
    replace()
h = http.client.HTTPConnection(c.base, timeout=200)
h.request("GET", "/v1" + c.b("t/main") + "/export", headers={"Authorization": "Bearer " + c.token})
reply, replaced = h.getresponse(), threading.Event()


def read_slowly():
    while not replaced.wait(0.5):
        reply.read(100000)


reader = threading.Thread(target=read_slowly, daemon=True)
reader.start()
if not CONTROL:
    replace()
replaced.set()
reader.join()
ok, error, seconds = attempt(lambda: len(reply.read()))
if sql(c.fork("t/f"), "select count(*) from t") != [(500000,)]:
    unreached("the new page servers do not serve")
say([line for line in c.log("controller-1").splitlines() if "export" in line])
verdict(not ok, f"the export broke off after {seconds} s: {error}")
