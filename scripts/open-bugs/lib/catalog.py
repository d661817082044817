"""Losing a catalog, and restoring its snapshot."""

import sys

from lib.operators import *


def cluster(*flags, **kw):
    return Small("--pageservers", 1, *flags, catalog_snapshot_interval="1s", **kw)


def up(c):
    c.cli("up", "--detach")
    c.refresh()


def last_snapshot(c):
    """Waits for a snapshot, and lets no later one be taken for an hour."""
    time.sleep(4)
    c.cli("down")
    c.env["SILT_CATALOG_SNAPSHOT_INTERVAL"] = "1h"
    up(c)
    time.sleep(2)


def lose_catalog(c):
    """The runbook's steps."""
    time.sleep(1)
    c.kill("controller-1")
    c.cli("down")
    os.remove(c.dir + "/controller-1/catalog.redb")
    said = c.cli("catalog", "restore", "--accept-loss")
    say(said)
    up(c)
    return said


def write(c, b, n):
    sql(c.url(b), "create table if not exists t(n int)", f"insert into t values ({n})")


def rows(url):
    return [n for n, in sql(url, "select n from t order by n", timeout=20)]


def names(c, t):
    return [b["name"] for b in c.api("GET", f"/tenants/{t}/branches")["items"]]


def tenants(c):
    return [t["name"] for t in c.api("GET", "/tenants")["items"]]


def show(c, *a, timeout=40):
    say(*a, "=>", attempt(c.cli, *a, timeout=timeout))


def survey(c):
    for t in tenants(c):
        say("tenant", t, names(c, t))

        def one(b):
            b = f"{t}/{b}"
            r = attempt(lambda: rows(c.url(b)))
            say("  ", b, r, "" if r[0] else attempt(lambda: rows(c.url(b, c.lsn(b)))))

        ns = names(c, t)
        for i in range(0, len(ns), 3):
            each(one, ns[i : i + 3])
