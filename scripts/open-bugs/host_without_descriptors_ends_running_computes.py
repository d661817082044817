"""A compute host admits computes until it has no file descriptors left, and then ends those that were running.

The host says that overload costs "running ones nothing". A compute with two sessions takes about 40 descriptors of
its host, so the default of 500 computes passes a limit of 20,000. Only the systemd unit raises the limit. The host
neither checks it against --computes-max, nor counts it as a shortage.

Steps: limit a host to 700 descriptors. Open a transaction on a primary. Connect to further tenants until that
fails. While the remaining tenants' clients retry, repeat a parallel query on the primary. Then commit the
transaction.
Control: the limit stays as it was.

Expected: starts and logins that do not fit are told to retry later, and the transaction commits.
Got: the primary is discarded with "open a channel: Too many open files", and all its sessions end. On separate
machines three hosts discarded 735 computes in 90 s, and one was left with 2,111 directories for 481 computes.

Cause: `Load::shortage` in compute/src/host/load.rs knows places, memory and processors, and not descriptors. A new
process of Postgres asks its host for a channel, and a failure to make that one socket pair ends the whole compute.

Fix to try: count descriptors as a fourth shortage, with a reserve for running computes; warn at the start if the
limit is under what --computes-max needs; and fail only the new process when its channel cannot be made.
"""

import resource

from lib.faults import *

c = Small("--pageservers", 1)
primary = c.tenant("shop")
client, report = session(primary), session(primary)
report.execute(
    "create table big with (parallel_workers = 6) as select generate_series(1, 10000); create table t (n int)"
)
report.execute(
    "set max_parallel_workers_per_gather = 6; set parallel_setup_cost = 0; set min_parallel_table_scan_size = 0"
)
client.execute("begin; insert into t values (1)")
urls = [c.tenant(f"other{number}") for number in range(30)]
if not CONTROL:
    resource.prlimit(c.pid("compute-1"), resource.RLIMIT_NOFILE, (700, 700))
held = []
for url in urls:
    held.append(attempt(session, url))
    if not held[-1][0]:
        break
say(f"{sum(ok for ok, _, _ in held)} other tenants are awake; the last got:", held[-1][1])
if not CONTROL and held[-1][0]:
    unreached("the host has descriptors for all tenants")
end = time.time() + (15 if CONTROL else 60)
for url in urls[len(held) - 1 :]:
    background(until, lambda url=url: held.append(session(url)) is None, 60, 0.05)
while time.time() < end and attempt(client.execute, "select 1")[0]:
    attempt(report.execute, "select count(*) from big")
time.sleep(2)
ok, error, _ = attempt(client.execute, "commit")
verdict(
    not ok,
    f"the primary's open transaction was ended: {error}; {re.findall('discarded.*shop.*', c.log('compute-1'))[:1]}",
)
