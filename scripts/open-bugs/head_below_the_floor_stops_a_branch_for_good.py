"""Two acceptors that end below a branch's upload leave it unable to wake, even once the third is back.

Steps: under b6066dac, acceptor-3 is killed just after a commit of a fork. The fork commits row 3, is uploaded and
sleeps. A bit flips in its key in acceptor-2's index, and a checkpoint copies that page. The cluster is upgraded.
acceptor-3 returns while acceptor-1 is paused. A client connects, and the head is asked for. acceptor-1 is resumed.
Expected: the floor refuses the client, and with all three acceptors the fork wakes with rows 1 to 3.
Got: every later wake fails with "the acceptors did not agree in time". A fork of it has all rows.
Likely cause: the first round of `History::head_in_detail` has no floor, so it settles a later term on the shorter
history. That history then wins every election, and the floor discards each win. Without the request for the head, the
fork woke.
Fix to try: let that round begin no campaign, and leave campaigns to the round that has the floor.
$EARLIER_SILT_BIN names a build of b6066dac, or else this makes one.
Control: no bit flips.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.nodes import *


def earlier_release():
    root, target = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../.."), "target/commits/b6066dac/silt"
    subprocess.run(["make", "-C", root, target], check=True)
    return f"{root}/{target}"


earlier = os.environ.get("EARLIER_SILT_BIN") or earlier_release()
c = Small("--pageservers", 1, program=earlier, spare_computes=1, shared_buffers="16MiB", log_upload_age="1s")
sql(c.tenant("t"), "create table t as select 1 n")


def commit_and_sleep(branch, n):
    sql(c.url(branch), f"insert into t values ({n})")
    c.do(branch, "compute/stop")


def rows(branch):
    return [n for (n,) in sql(c.url(branch), "select n from t order by n", timeout=20)]


def wait_for_trims(*names):
    def lags():
        return [node["load"]["upload_lag_bytes"] for node in c.api("GET", "/nodes")["nodes"] if node["name"] in names]

    time.sleep(1.5)
    until(lambda: not any(lags())) or unreached("the WAL is not trimmed")
    time.sleep(3)


forks = [f"t/b{i}" for i in range(50)]
with ThreadPoolExecutor(3) as pool:
    list(pool.map(lambda fork: (c.fork(fork), commit_and_sleep(fork, 2)), forks))
# Its row lies on another page of the index than main's, which is read at once.
by_id = sorted([*forks, "t/main"], key=c.timeline)
branch, neighbour = by_id[:2] if by_id.index("t/main") > 25 else by_id[:-3:-1]

wait_for_trims("acceptor-3")
with psycopg.connect(c.url(branch), autocommit=True) as live:
    live.execute("update t set n = n")
    os.kill(c.pid("acceptor-3"), signal.SIGKILL)
    c.kill("acceptor-3")
commit_and_sleep(branch, 3)
wait_for_trims("acceptor-1", "acceptor-2")

key = b"".join(bytes.fromhex(id)[::-1] for id in (c.api("GET", "/tenants/t")["id"], c.timeline(branch)))
path = c.dir + "/acceptor-2/journal/index"
for _ in range(4):
    c.kill("pageserver-1", "acceptor-2")
    c.start("acceptor-2")
    with open(path, "r+b") as index:
        for found in [] if CONTROL else re.finditer(re.escape(key), index.read()):
            index.seek(found.start() + 16)
            index.write(bytes([key[16] ^ 1]))
    c.start("pageserver-1")
    commit_and_sleep(neighbour, 3)
    wait_for_trims("acceptor-1", "acceptor-2")
    if CONTROL or key not in open(path, "rb").read():
        break
else:
    unreached("the flip does not last")

c.program = SILT
for name in [it for it in c.nodes if it != "acceptor-3"]:
    c.kill(name)
    c.start(name)
time.sleep(3)
c.pause("acceptor-1")
c.start("acceptor-3")
say("without acceptor-1:", attempt(rows, branch)[1], attempt(c.lsn, branch)[1])
c.resume("acceptor-1")
time.sleep(3)
found = until(lambda: rows(branch), 20) or attempt(rows, branch)[1]
verdict(found != [1, 2, 3], f"with all three acceptors: {found}")
