"""On a terminal, `silt run` ignores a SIGINT that another program sends it, and the command runs on.

Steps: run `silt run shop/main -- sleep 8` in a terminal's foreground, and send it SIGINT with `kill`, as a script,
a test runner or `timeout --foreground -s INT` does. Control: the same without a terminal.
Expected: the command ends, and the exit code is 130. Got: nothing happens, and the run exits 0 after 8 s.
Cause: crates/silt/src/commands/run/mod.rs:202 takes every SIGINT for Ctrl-C while the process is in the foreground.
The signal's `si_code` would tell the two apart.
"""

import os
import pty
import sys
from lib.cluster import *

c = Cluster()
c.tenant("shop")
ours, theirs = pty.openpty()
setsid = ["setsid"] if sys.argv[1:] == ["control"] else ["setsid", "--ctty"]
run = subprocess.Popen(
    [*setsid, SILT, "run", "shop/main", "--", "sh", "-c", "echo begun; exec sleep 8"],
    env=c.env,
    stdin=theirs,
    stdout=theirs,
    stderr=theirs,
)
assert b"begun" in os.read(ours, 100)
run.send_signal(signal.SIGINT)
say("exit code:", run.wait(60))
verdict(run.returncode == 0, "the signal was lost")
