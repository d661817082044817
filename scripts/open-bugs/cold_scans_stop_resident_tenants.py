"""While object storage hangs, a few tenants' scans stop every read of a page server, also those of resident tenants.

Steps: a page server keeps the tenant `small` whole on its disk, and seven larger tenants in part. Object storage
stops answering. A fork of `small` is written and forked again, which works. Then each larger tenant goes on with
three table scans that it had begun, and `small` is forked once more. The control leaves out those scans.
Expected: the scans wait, and `small`, which needs nothing from object storage, works as before, in a second or two.
Got: the same work takes 26 to 36 s or fails, and does so again until object storage is back. `keys_pending` is over
20,000. A second page server would not help, by reading: it cannot open the branch without object storage.
Cause: a read holds its part of the server's 16,384 keys in flight while it waits for object storage
(crates/pageserver/src/reads.rs, `admit`). A scan prefetches 2,048 pages, and a tenant may hold 4,096, so four
tenants take all. Each failed read is sent again at once, and the reads that the disk could answer queue behind
them. Fix: give back the server's permits when a walk has to wait for object storage, and count such reads against a
limit of their own; or try each read once from memory and the local disk before it queues.
"""

from lib.faults import *

s3 = S3()
sizes = dict(disk_cache="32MiB", memory_cache="16MiB", scratch_target="16MiB", page_cache="512MiB")
c = Small("--pageservers", "1", object_store=S3.URL, **sizes)


def rest(name):
    c.cli("compute", "stop", name + "/main")
    c.cli("branch", "upload", name + "/main")


sql(c.tenant("small"), "create table t as select g id from generate_series(1, 100000) g")
rest("small")
c.cli("tenant", "warm", "small")
noise, scans = os.urandom(2000000), []
for name in (f"large{n}" for n in range(7)):
    url = c.tenant(name)
    with session(url) as s:
        for t in "abc":
            rows = "select substr(%b, (random() * 1.9e6)::int + 1, 1900) p from generate_series(1, 7000)"
            s.execute(f"create table {t} with (fillfactor = 10) as {rows}", (noise,))
    rest(name)
    for t in "abc":
        scans.append(session(url))
        scans[-1].execute(f"begin; declare c cursor for select * from {t}; move 2500 in c")
if not re.search(r"owner +resident", c.cli("tenant", "show", "small")):
    unreached("the small tenant is not resident")


def run(n):
    sql(c.fork(f"small/a{n}"), "update t set id = id + 1 where id % 1000 = 0")
    return one(c.fork(f"small/b{n}", f"a{n}"), "select sum(id) from t")


def pending():
    return c.refresh()["pageserver-1"]["load"]["keys_pending"]


run(0)
hold(c, s3.process.pid)
first = background(run, 1)(40)
say("without object storage:", first)
if not first[0]:
    unreached("the small tenant needs object storage")
if not CONTROL:
    for s in scans:
        background(s.execute, "move all in c")
time.sleep(5)
second = background(run, 2)(15)
say("beside the scans:" if not CONTROL else "again:", second, f"with {pending()} keys pending")
release(c, s3.process.pid)
verdict(second[:2] != (True, 5000050100), "other tenants' scans have stopped a tenant that is whole on the disk")
