#!/usr/bin/env python3
"""Runs one test for nextest, and appends what it cost to a table.

    CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER="$PWD/scripts/test-cost.py $PWD/target/costs.tsv" make test

The columns are seconds, processor seconds, MiB written to disk, the exit code, the test's binary and its name.
"""

import ctypes
import os
import resource
import sys
import time

PR_SET_CHILD_SUBREAPER = 36
BLOCKS_PER_MIB = 2048


def main(table: str, *command: str) -> int:
    if "--exact" not in command:
        os.execv(command[0], command)
    # A cluster's nodes outlive `silt up`. They count only if this process inherits them and waits for them.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    began = time.monotonic()
    test = os.spawnv(os.P_NOWAIT, command[0], list(command))
    while (ended := os.wait())[0] != test:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = [f"{it:.1f}" for it in (time.monotonic() - began, usage.ru_utime + usage.ru_stime)]
    binary, name = os.path.basename(command[0]).rpartition("-")[0], command[command.index("--exact") + 1]
    with open(table, "a") as file:
        print(*seconds, usage.ru_oublock // BLOCKS_PER_MIB, code, binary, name, sep="\t", file=file)
    return code


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
