"""A stop's controller stalls while the compute stops cleanly, its host restarts, and a client wakes the branch.
The stop says that unlogged tables were not saved, though every row is there. Control: nobody wakes the branch.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.operators import *

home, (etcd, peer) = scratch("etcd"), (f"http://127.0.0.1:{free_port()}" for _ in "cp")
listen = ["--listen-client-urls", etcd, "--advertise-client-urls", etcd, "--listen-peer-urls", peer]
spawn(["etcd", "--data-dir", home + "/data", *listen], home + "/log")
c = Small("--pageservers", 1, "--controllers", 2, etcd=etcd)
second = urllib.parse.urlparse(json.loads(c.cli("status", "--json"))["url"].split(",")[1]).netloc
url = c.tenant("t")
sql(url, "create unlogged table u as select 1 n")


def stop():
    h = http.client.HTTPConnection(second, timeout=90)
    headers = {"Authorization": "Bearer " + c.token, "Content-Type": "application/json"}
    h.request("POST", "/v1/tenants/t/branches/main/compute/stop", '{"kill": false}', headers)
    return h.getresponse().read().decode()


pool = ThreadPoolExecutor()
c.pause("compute-1")
stopped = pool.submit(stop)
time.sleep(0.5)
c.pause("controller-2")
c.resume("compute-1")
time.sleep(1)
for verb, seconds in ("stop", 20), ("start", 10):
    attempt(pool.submit(c.cli, "node", verb, "compute-1").result, seconds)
if not CONTROL:
    until(lambda: sql(url, "create table if not exists l as select 1", "select 1")) or unreached("it does not wake")
c.resume("controller-2")
said = stopped.result()
until(lambda: sql(url, "table u")) or unreached("the row is lost")
verdict("could not save" in said, said)
