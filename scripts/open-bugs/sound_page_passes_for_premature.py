"""A sound page passes for a premature one, and reads leave out the commits that changed it.

Promises: P2 (saved data is never lost), P4.
Steps: a source loses its WAL and its control file, and `pg_resetwal` starts it at a lower LSN than its pages have.
It is imported, and its database is copied with STRATEGY FILE_COPY. In the copy, one row is deleted, and later another
on the same page, by a record that ends at exactly the LSN which that page had in the source. The script pads the WAL
to hit that LSN; by itself that is a rare coincidence. The control misses it by 8 bytes.
Expected: a fork has the one row that is left.
Got: all three rows. Commit b6066dac gives one.
Cause: `Premature::find` (crates/layers/src/read/premature.rs) takes any image outside an import for premature if its
LSN is the position of a record in its chain. A copy stores an import's pages as such images, with their LSNs.
Fix: tell a copy's images from a cleanup's, or stop looking for premature images on timelines that b6066dac never wrote.
"""

from lib.faults import *


def number(lsn):
    high, low = str(lsn).split("/")
    return int(high, 16) << 32 | int(low, 16)


def end_of_wal(link):
    return number(link.execute("select pg_current_wal_insert_lsn()::text").fetchone()[0])


def pad_to(link, target):
    """The last two messages lie within one page of the WAL, and each takes 56 bytes more than its text."""
    while (gap := target - end_of_wal(link)) > 0:
        size = gap * 9 // 10 - 2000 if gap > 3000 else gap - 128 - 59 if gap > 500 else gap - 56
        link.execute("select pg_logical_emit_message(false, '', repeat('x', %s))", [size])
    return gap == 0


def begin_wal_at(segment, *flags):
    source.run("pg_resetwal", "-l", f"00000001{segment:016X}", *flags, source.data)
    source.start()


source = Stock()
sql(source.owner, "create table t(id int) with (autovacuum_enabled = off)")
source.stop()
begin_wal_at(9)
with session(source.owner) as link:
    pad_to(link, (end_of_wal(link) // 8192 + 2) * 8192 + 5000)
    link.execute("insert into t values (1), (2), (3)")
    path = link.execute("select pg_relation_filepath('t')").fetchone()[0]
    link.execute("select * from t")
source.stop()
high, low = memoryview(open(f"{source.data}/{path}", "rb").read(8)).cast("I")
stamp = high << 32 | low
os.truncate(source.data + "/global/pg_control", 0)
for segment in glob.glob(source.data + "/pg_wal/0*"):
    os.remove(segment)
begin_wal_at(5, "-f", "-x", "1000", "-o", "20000")
source.stop()

c = Small()
c.cli("tenant", "import", "shop", "--from", source.data, "--database", "shop")
url = c.admin("shop/main")
with psycopg.connect(url, dbname="postgres", autocommit=True) as link:
    link.execute("create database copy template shop strategy file_copy")
with psycopg.connect(url, dbname="copy", autocommit=True, prepare_threshold=None) as link:
    link.execute("delete from t where id = 1")
    with link.transaction():
        link.execute("select pg_current_xact_id()")
        pad_to(link, stamp - 56 - 8 * CONTROL) or unreached("the WAL has passed that LSN")
        link.execute("delete from t where id = 2")
        if end_of_wal(link) != stamp - 8 * CONTROL:
            unreached(f"the record ends at {end_of_wal(link):X}, and not at {stamp:X}")
c.fork("shop/fork")
with psycopg.connect(c.admin("shop/fork"), dbname="copy") as link:
    got = link.execute("select id from t order by id").fetchall()
say("expected [(3,)], and got", got)
c.do("shop/main", "upload")
say("scrub:", c.run("scrub"))
verdict(got != [(3,)], "committed deletions are undone")
