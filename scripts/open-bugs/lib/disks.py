"""One disk for all acceptors, as under `silt up`, which can be stalled by itself. Needs root."""

import os
import subprocess
from lib.cluster import loopfs

ACCEPTORS = ["acceptor-1", "acceptor-2", "acceptor-3"]


def share_a_disk(c):
    loopfs(c, "disk", 1200)
    for name in ACCEPTORS:
        os.mkdir(f"{c.dir}/disk/{name}")
        os.mkdir(f"{c.dir}/{name}")
        subprocess.run(["mount", "--bind", f"{c.dir}/disk/{name}", f"{c.dir}/{name}"], check=True)
        c.mounts.append(f"{c.dir}/{name}")
