"""Values that committed nextval calls have returned come again after the compute is killed.

Steps: one session calls nextval in a transaction that stays open. A second calls it 20 times, each in a transaction
that commits. Two seconds later the compute is killed. Call nextval again. Expected: a new value. Got: the same 20
values, so a client that allots ids ahead, as Hibernate does, uses each twice.
Cause: the first call logs 32 values ahead, and leaves the flush to its own commit. The others write no WAL and get
no id, so Postgres flushes nothing for them, and the library takes their commits for ones that need no saving
(crates/preload/src/calls/transactions.rs:41). The record stays in Postgres's buffers. Stock Postgres has the same
gap at a crash. `control` commits the first session too. PG=16 picks the version.
"""

import sys
from lib.cluster import *
from lib.writes import VERSION

c = Cluster()
url = c.tenant("shop", postgres=str(VERSION))
sql(url, "create sequence ids")


def take(session):
    return session.execute("select nextval('ids')").fetchone()[0]


slow, quick = psycopg.connect(url), psycopg.connect(url, autocommit=True)
take(slow)
if "control" in sys.argv:
    slow.commit()
committed = [take(quick) for _ in range(20)]
time.sleep(2)
c.do("shop/main", "compute/stop", {"kill": True})
with psycopg.connect(url, autocommit=True) as later:
    again = sorted({take(later) for _ in range(30)} & set(committed))
verdict(bool(again), f"{len(again)} committed values came again: {again}")
