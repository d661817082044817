"""Acceptors whose disks are lost or old, and whose clocks are wrong."""

from lib.nodes import *

TWO = ["acceptor-1", "acceptor-2"]


def with_one_row(*flags, **settings):
    """A cluster, and the URL of t/main, whose table t has the row 1."""
    c = Small("--pageservers", 1, *flags, **settings)
    url = c.tenant("t")
    sql(url, "create table t as select 1 n")
    time.sleep(3)
    return c, url


def rows(url):
    return [n for (n,) in sql(url, "select n from t order by n", timeout=20)]


def moment():
    """A time with nothing near it."""
    time.sleep(1)
    at = now()
    time.sleep(1)
    return at


def lose_two_disks(c):
    c.kill(*TWO, "compute-1")
    for name in TWO:
        c.wipe(name)
    c.cli("up", "--detach")
    c.refresh()
    until(lambda: "t/main" in c.cli("rescue")) or unreached("the branch is not stranded")


def rescue(c):
    say(until(lambda: c.cli("rescue", "--accept-loss")) or unreached("the rescue fails"))


def forget_boot(c, name):
    """Makes the node's next start look like its first after a crash of its machine."""
    for path in glob.glob("/dev/shm/silt" + re.sub(r"[^A-Za-z0-9]", "-", os.path.realpath(f"{c.dir}/{name}")) + ".*"):
        os.remove(path)


def copy_disk(c, name):
    c.pause(name)
    time.sleep(0.1)
    copy(f"{c.dir}/{name}", f"{c.dir}/{name}.old")
    c.resume(name)


def put_back_disk(c, name):
    shutil.rmtree(f"{c.dir}/{name}")
    os.rename(f"{c.dir}/{name}.old", f"{c.dir}/{name}")
    forget_boot(c, name)
