"""After a rotation, a branch's own old URL still reads it, if full acceptors have made it read-only and no controller
reaches its host.

Steps: S3 is down, and writes fill the acceptors, so the next compute is read-only. The network splits: the
controller on one side, the gateway and the host on the other. Rotate the password. Twelve seconds later use the
open session, and the old URL. Needs root.
Expected: both fail, as they do for a writer. Or the rotation fails.
Got: the rotation succeeds. The session reads on, and the old password opens a new one.
Cause: a rotation deposes the writer, but this compute looks only at the head and the seal
(crates/compute/src/wal/role.rs:89).
Control: the same split and outage, but the acceptors have room, so the compute is a writer.
"""

from lib.faults import *

own_network()
s3 = S3()
c = Small("--pageservers", 1, object_store=S3.URL, log_disk_limit="128MiB", quorum_patience="4s")
links = Links(c, "controller-1", "compute-1", "gateway-1")
url = until(lambda: c.tenant("t"), 20)
sql(url, "CREATE TABLE t AS SELECT 'secret' AS word", "CREATE TABLE big (a text)")
time.sleep(8)
s3.stop()
if not CONTROL and all(
    attempt(sql, url, "INSERT INTO big SELECT repeat('x', 1000) FROM generate_series(1, 8000)")[0] for _ in range(40)
):
    unreached("nothing filled")
reader = until(
    lambda: (s := session(url)).execute("SHOW transaction_read_only").fetchone()[0] == ("off" if CONTROL else "on")
    and s
) or unreached("no such compute")
reader.execute("TABLE t")
links.cut(*[pair for far in ("compute-1", "gateway-1") for pair in ((far, "controller-1"), ("controller-1", far))])
time.sleep(6)
code, printed = c.run("branch", "rotate-password", "t/main")
say("the rotation:", code, printed)
if code:
    unreached("the rotation failed") if CONTROL else verdict(False, "")
time.sleep(12)
tries = {
    "the open session": attempt(lambda: reader.execute("TABLE t").fetchall()),
    "a new session": attempt(sql, url, "TABLE t"),
}
for name, result in tries.items():
    say(name + ":", result[1])
verdict(
    any(it[0] for it in tries.values()),
    "the old password still reads, in " + " and ".join(name for name, it in tries.items() if it[0]),
)
