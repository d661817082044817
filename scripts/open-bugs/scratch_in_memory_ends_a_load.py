"""With a host's directory in memory, the scratch counts against the compute's memory control group, and nothing
keeps it below that. So a load that is larger than `--compute-memory` has Postgres killed. `control` uses a disk.
"""

from lib.faults import *

tempfile.tempdir = "/var/tmp" if CONTROL else "/dev/shm"
c = Small("--pageservers", 1, compute_memory="256MiB")
url = c.tenant("t")
sql(url, "create table t (filler text) with (fillfactor = 10)")
is_loaded, why, _ = attempt(sql, url, "insert into t select repeat('x', 400) from generate_series(1, 50000)")
verdict(not is_loaded, f"a load of 400 MB failed: {why}")
