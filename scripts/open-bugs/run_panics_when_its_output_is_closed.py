"""`silt run` panics, and loses the command's exit code, if nobody reads its standard error any more.

Steps: as in `silt run shop/main -- pytest 2>&1 | head`, or after Ctrl-C has ended a `tee`, the reader of the pipe
has gone when the command ends. One command fails with 3. Another succeeds, under `--timing`.
Control: the pipe is read to its end.
Expected: exit codes 3 and 0. Got: 101 both times, so a run that passed counts as failed.
Cause: crates/silt/src/commands/run/failure.rs:82 and timing.rs:23 print with `eprintln!`, which panics on EPIPE.
crates/silt/src/output.rs:26 forgives this only on standard output.
"""

import sys
from lib.cluster import *

c = Cluster()
c.tenant("shop")
codes = []
for flags, command in ([], "psql -c 'select 1/0' 2>/dev/null; echo done; sleep 1; exit 3"), (
    ["--timing"],
    "echo done; sleep 1",
):
    run = subprocess.Popen(
        [SILT, "run", "shop/main", *flags, "--", "sh", "-c", command],
        env=c.env,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    assert run.stdout.readline() == b"done\n"
    if sys.argv[1:] == ["control"]:
        run.stdout.read()
    run.stdout.close()
    codes.append(run.wait(60))
say("exit codes:", codes)
verdict(codes != [3, 0], "the command's exit code is lost")
