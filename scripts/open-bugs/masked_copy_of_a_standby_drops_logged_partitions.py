"""A masked copy of a standby silently leaves out the rows of logged partitions whose parent is unlogged.

Steps: before Postgres 18, `CREATE UNLOGGED TABLE ... PARTITION BY` is accepted, and the partitions are logged all
the same, so a standby has their rows. Draft rules from the standby, as the manual says, and make a masked copy of
it.
Expected: the 100 rows, or a word about the table. Got: the draft lacks the table, it arrives empty, and nothing
names it.
Control: the copy is of the primary.
Cause: crates/logical/src/sql/relations.sql passes over every unlogged relation on a standby, also a partitioned
one, which has no storage. Its partitions then have a root that `Masking::new` in masking/mod.rs neither gives rules
nor names.
Fix to try: pass over only tables and sequences, as sql/unlogged.sql does.
"""

from lib.imports import *
from lib import sources

source, c = Stock(version(17)), Small()
sql(
    source.owner,
    "create unlogged table events (id int, day int) partition by list (day)",
    "create table events_1 partition of events for values in (1)",
    "insert into events select generate_series(1, 100), 1; create table users (id int)",
)
source.run("pg_basebackup", "-d", source.owner, "-D", source.dir + "/standby", "-R", "-c", "fast", "-N")
standby = sources.Stock(version(17), lambda data: os.rename(source.dir + "/standby", data))
url = source.reader if CONTROL else standby.url("shop", "reader")
one(url, "select count(*) from events_1") == 100 or unreached("the source lacks the rows")
rules = source.rules(c.cli("masking", "draft", "--from", url))
code, printed = c.run("tenant", "import", "shop", "--from", url, "--masking", rules)
if code:
    "events" in printed or unreached(printed)
    verdict(False, "the copy stops, and names the table")
rows = one(c.url("shop/main"), "select count(*) from events")
say("the copy has", rows, "rows, and names the table:", "events" in printed)
verdict(rows != 100, "the rows are missing")
