"""Data that does not compress, and a stopped Postgres to import."""

import os
import sys

from lib.cluster import *

CONTROL = sys.argv[1:] == ["control"]
PG = "/usr/lib/postgresql/15/bin"


def noise(seed, n=15):
    """SQL for 64 * n bytes that do not compress."""
    return " || ".join(f"sha512(int8send(({seed})::bigint * 100 + {k}))" for k in range(n))


def stock(*statements):
    """The data directory of a stopped Postgres that has run these in its database `postgres`."""
    d = tempfile.mkdtemp(prefix="stock-")
    os.chmod(d, 0o755)
    atexit.register(shutil.rmtree, d, True)
    who = {"user": "postgres"} if os.getuid() == 0 else {}
    if who:
        shutil.chown(d, "postgres")

    def run(*a, **k):
        return subprocess.run([f"{PG}/{a[0]}", *a[1:]], check=True, capture_output=True, text=True, cwd=d, **who, **k)

    run("initdb", "-N", "-D", d + "/data", "--locale=C.UTF-8", "-U", "postgres")
    run(
        "pg_ctl",
        "start",
        "-D",
        d + "/data",
        "-l",
        d + "/log",
        "-o",
        f"-F -h '' -k {d} -c wal_level=minimal -c max_wal_senders=0",
    )
    try:
        sql(f"host={d} user=postgres", *statements)
    finally:
        run("pg_ctl", "stop", "-D", d + "/data")
    return d + "/data"


def until(f, seconds=60):
    """The first true result of f, or None."""
    end = time.time() + seconds
    while time.time() < end:
        ok, r, _ = attempt(f)
        if ok and r:
            return r
        time.sleep(0.25)
