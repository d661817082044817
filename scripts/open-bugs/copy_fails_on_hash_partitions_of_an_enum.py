"""A table that is partitioned by the hash of an enum cannot be copied over SQL.

Steps: four hash partitions on an enum. Import over SQL, and again with --partial. `pg_dump | psql` restores the
same table.
Expected: all rows arrive.
Got: both fail in the load, with "violates partition constraint". No option helps. It is also the only way to a
newer major version.
Cause: an enum's hash is that of its label's OID, which differs in the copy. crates/logical/src/rows.rs:77 loads a
table straight into the partition that it came from, unless it is masked. pg_dump loads such rows through the root.
Control: the key is text.
"""

from lib.sources import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
labels = ", ".join(f"'area {number}'" for number in range(24))
# The OIDs of any database that has been in use are beyond those of a new one.
sql(
    owner,
    "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 500)",
    f"CREATE TYPE area AS ENUM ({labels})",
    f"CREATE TABLE visits (area {'text' if CONTROL else 'area'}, id int) PARTITION BY HASH (area)",
    *[f"CREATE TABLE visits_{n} PARTITION OF visits FOR VALUES WITH (MODULUS 4, REMAINDER {n})" for n in range(4)],
    "INSERT INTO visits SELECT it, id FROM unnest(enum_range(NULL::area)) it, generate_series(1, 10) id",
)


def look(url):
    return [sql(url, "SELECT count(*) FROM visits"), sql(url, "SELECT sum(id) FROM visits WHERE area = 'area 7'")]


sql(owner, "CREATE DATABASE restored")
source.run("pg_dump", "-f", "dump.sql", owner)
source.run("psql", "-qX", "-f", "dump.sql", source.url("restored"))
if look(source.url("restored")) != look(owner):
    unreached("pg_dump cannot copy it either")

for options in [[], ["--partial"]]:
    code, printed = silt(c, "tenant", "import", "shop", "--from", reader, *options)
    say(options, "exit code", code, printed.splitlines()[-1])
    if not code:
        verdict(look(c.url("shop/main")) != look(owner), "the copy has other rows")
    if "partition" not in printed:
        unreached(printed)
verdict(True, "a sound table cannot be copied")
