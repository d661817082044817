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


def expire_tombstones(c, *acceptors):
    """A tombstone is dated by the first checkpoint after it, and dropped by one a day later."""
    environment, library = c.env, "/usr/$LIB/faketime/libfaketimeMT.so.1"
    for days in 2, 4, 6:
        for name in acceptors:
            c.kill(name)
            c.env = dict(environment, LD_PRELOAD=library, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME=f"+{days}d")
            c.cli("node", "start", name)
            c.env = environment
        time.sleep(2)


def save_snapshots(c):
    source, target = c.dir + "/objects/catalog-snapshots", c.dir + "/earlier"
    until(lambda: shutil.copytree(source, target, dirs_exist_ok=True)) or unreached("there is no snapshot")


def restore_saved_snapshot(c):
    """Leaves the cluster down."""
    c.cli("down")
    shutil.rmtree(c.dir + "/objects/catalog-snapshots")
    copy(c.dir + "/earlier", c.dir + "/objects/catalog-snapshots")
    os.remove(c.dir + "/controller-1/catalog.redb")
    c.cli("catalog", "restore", "--accept-loss")
