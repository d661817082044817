"""With object storage down, a fork that has been written cannot start again, and its own fork cannot start at all.

It needs no earlier failure, and lasts as long as the outage.
Steps: `main` is warm, and a fork of it has run. S3 freezes. A fork is made and written, which works. Then it is
forked, and its compute is stopped. A client connects to each of the two.
Expected: both answer, since acceptors have all of the fork's WAL and the page server all of main's layers.
Got: neither answers until S3 is back.
Cause: a fork's first compute reads at the fork point, so no page server opens the fork's own timeline. The next
compute reads beyond it. crates/pageserver/src/open_timelines.rs:267 then lists that timeline's manifests, and waits
for the list, though nothing was ever uploaded and the acceptors have trimmed nothing.
Control: S3 does not freeze.
"""

import os
import sys
from lib.cluster import *

folder = tempfile.mkdtemp()
atexit.register(shutil.rmtree, folder, True)
s3 = subprocess.Popen(
    [os.path.dirname(SILT) + "/silt-test-s3", folder, "--listen", "127.0.0.1:0"],
    stdout=subprocess.PIPE,
    text=True,
    start_new_session=True,
)
atexit.register(s3.kill)
aws = dict(s3.stdout.readline().strip().split("=", 1) for _ in range(4))
c = Cluster(before=lambda c: c.env.update(aws, AWS_REGION="us-east-1"), object_store="s3://silt/c")
atexit.register(s3.send_signal, signal.SIGCONT)
sql(c.tenant("shop"), "create table t as select 1")
c.do("shop/main", "upload")
c.do("shop/main", "warm")
sql(c.fork("shop/first"), "table t")
time.sleep(3)
if sys.argv[1:] != ["control"]:
    s3.send_signal(signal.SIGSTOP)
url = c.fork("shop/pr")
sql(url, "insert into t values (2)", timeout=20)
urls = {"its fork": c.fork("shop/test", "pr"), "its next compute": url}
c.do("shop/pr", "compute/stop")
answers = {}


def ask(what):
    while what not in answers:
        ok, rows, _ = attempt(sql, urls[what], "select count(*) from t")
        if ok:
            answers[what] = rows
        time.sleep(0.3)


threads = [threading.Thread(target=ask, args=[what], daemon=True) for what in urls]
for t in threads:
    t.start()
end = time.time() + 25
for t in threads:
    t.join(max(end - time.time(), 0))
silent = [what for what in urls if what not in answers]
say("no answer from:", silent)
s3.send_signal(signal.SIGCONT)
began = time.time()
for t in threads:
    t.join(60)
say(f"{time.time() - began:.1f} s after S3 is back:", answers)
if list(answers.values()) != [[(2,)]] * 2:
    raise RuntimeError("they do not answer with S3 either")
verdict(silent, f"{' and '.join(silent)} waited for object storage")
