"""A cluster whose compute host has a small file system of its own. Needs root, and that file system's `mkfs`."""

from lib.faults import *

STEP_MIB = 16


def cluster_on(kind, mib, **settings):
    def mount(c):
        image, place = c.dir + "/disk", c.dir + "/compute-1"
        os.mkdir(place)
        with open(image, "w") as file:
            file.truncate(mib << 20)
        shutil.which("mkfs." + kind) or unreached(f"mkfs.{kind} is missing")
        subprocess.run(["mkfs." + kind, "-q", image], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, place], check=True)
        c.mounts.append(place)
        shutil.rmtree(place + "/lost+found", ignore_errors=True)

    return Small(before=mount, **settings)


def add_step(connection, table):
    """Adds STEP_MIB to a table of (int, char(1000)), and returns the number of rows."""
    return connection.execute(
        f"insert into {table} select g, '' from generate_series(1, 7 * 128 * {STEP_MIB}) g"
    ).rowcount
