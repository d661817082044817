"""A cancel that arrives while most acceptors are silent is dropped, and its statement runs on and commits.

Steps: an INSERT takes 12 s. Two acceptors are paused for 5 s, which the session outlives. A cancel is sent in that
time.
Expected: the statement ends with 57014, and commits nothing.
Got: the cancel's connection closes as after any cancel. The statement runs to its end, and its row is committed.
Cause: a cancel waits for a quorum like a new session, and gives up after 3 s
(crates/compute/src/host/attach.rs:34).
Control: no pause.
"""

from lib.faults import *

c = Small()
url = c.tenant("t")
sql(url, "CREATE TABLE t (n int)")
client = subprocess.Popen(
    [programs(15) + "/psql", url, "-Xc", "INSERT INTO t SELECT 1 FROM pg_sleep(12)"],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
until(lambda: one(url, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 10) or unreached(
    "no statement runs"
)
silent = [] if CONTROL else ["acceptor-1", "acceptor-2"]
for name in silent:
    c.pause(name)
time.sleep(0.2)
client.send_signal(signal.SIGINT)
time.sleep(5)
for name in silent:
    c.resume(name)
say("psql:", " ".join(client.communicate(timeout=60)[0].split()))
verdict(one(url, "SELECT count(*) FROM t"), "the cancelled statement has committed")
