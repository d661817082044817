"""A fork commits several times its tenant's storage limit, since only uploads count.

Control: it is uploaded after each write.
"""

from lib.layers import noise
from lib.faults import *

LIMIT, STEP = 10, 5
c = Small("--pageservers", 1)
sql(c.tenant("t"), "create table t (p bytea)")
c.cli("tenant", "update", "t", "--storage-max", f"{LIMIT}MB")
url, written = c.fork("t/f"), 0
while written < 5 * LIMIT:
    ok, error, _ = attempt(sql, url, f"insert into t select {noise('g')} from generate_series(1, {STEP * 1040}) g")
    if not ok:
        say(error)
        break
    written += STEP
    if CONTROL:
        c.cli("branch", "upload", "t/f")
    time.sleep(8)
verdict(written >= 5 * LIMIT, f"{written} MB are committed under a limit of {LIMIT}")
