"""While object storage hangs, one tenant's deleted forks keep every tenant's forks from expiring.

Steps: freeze S3. One tenant makes and deletes 400 forks. Another makes a fork that lives for 2 s. Wait 60 s.
`control` freezes S3 too, and leaves out the 400 forks.
Expected: the fork is gone after about 2 s, as in `control`.
Got: it is still there after 60 s. The delay grows by about 30 s for each 64 deletions.
Cause: each deletion leaves a reclaim that waits for object storage, in the lane for quick work
(crates/controller/src/rows/task.rs:66). That lane has 64 places, and one tenant may take all
(background/worker.rs:49). The tasks that finish a change or a rotation after a controller's failure wait in the
same lane.
"""

from lib.branches import *

folder = tempfile.mkdtemp()
atexit.register(shutil.rmtree, folder, True)
s3 = subprocess.Popen(
    [os.path.dirname(SILT) + "/silt-test-s3", folder, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True
)
atexit.register(s3.kill)
aws = dict(s3.stdout.readline().strip().split("=", 1) for _ in range(4))
c = Small(before=lambda c: c.env.update(aws, AWS_REGION="us-east-1"), object_store="s3://silt/c")
atexit.register(s3.send_signal, signal.SIGCONT)
for t in ("busy", "other"):
    sql(c.tenant(t), "create table t as select 1 as n")
time.sleep(3)
s3.send_signal(signal.SIGSTOP)
for n in range(0 if CONTROL else 400):
    c.fork(f"busy/run-{n}")
    c.delete(f"busy/run-{n}")
began = time.time()
c.fork("other/pr", ttl_seconds=2)
is_gone = until(lambda: c.ask("GET", "/tenants/other/branches/pr")[0] == 404, 60, 0.5)
say(f"after {time.time() - began:.0f} s the fork is", "gone" if is_gone else "still there")
verdict(not is_gone, "a fork with 2 s to live outlived a minute")
