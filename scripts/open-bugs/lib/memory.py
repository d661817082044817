"""A memory limit for one node, as a container has."""

import atexit
import os
import time


class MemoryGroup:
    """A child of this process's own memory control group. Make it before the cluster, so that it goes after."""

    def __init__(s, limit):
        own = dict(line.rstrip("\n").split(":", 2)[1:] for line in open("/proc/self/cgroup"))
        is_v1 = "memory" in own
        parent = "/sys/fs/cgroup/memory" + own["memory"] if is_v1 else "/sys/fs/cgroup" + own[""]
        s.path = f"{parent}/container-{os.getpid()}"
        os.mkdir(s.path)
        atexit.register(s.remove)
        if limit:
            with open(s.path + ("/memory.limit_in_bytes" if is_v1 else "/memory.max"), "w") as file:
                file.write(str(limit))

    def join(s):
        with open(s.path + "/cgroup.procs", "w") as file:
            file.write("0")

    def remove(s):
        for _ in range(50):
            try:
                for path, _, _ in os.walk(s.path, topdown=False):
                    os.rmdir(path)
                return
            except OSError:
                time.sleep(0.2)
