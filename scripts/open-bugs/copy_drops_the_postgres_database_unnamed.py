"""A copy over SQL does not say that it leaves out the database `postgres`, or the comments and grant options of large
objects.

Steps: the source has a table in `postgres`, and in `shop` a large object with a comment and a grant option. Import
`shop`.
Expected: each arrives, or is named, as any other database is.
Got: the import succeeds. None of the three arrives, and none is named.
Cause: crates/logical/src/sql/omissions.sql:3 passes over `postgres` by its name.
crates/logical/src/sql/large_objects.sql:4 hands over only a large object's owner and plain grants.
Control: the table is in a database `books`, and the large object has a plain grant.
"""

from lib.faults import *

source, c = Stock(), Small()
other = "books" if CONTROL else "postgres"
if CONTROL:
    sql(source.owner, "CREATE DATABASE books")
sql(source.url(other), "CREATE TABLE ledger AS SELECT generate_series(1, 100) n")
sql(
    source.owner,
    "SELECT lo_from_bytea(70000, 'contract')",
    "GRANT SELECT ON LARGE OBJECT 70000 TO reader" + ("" if CONTROL else " WITH GRANT OPTION"),
)
if not CONTROL:
    sql(source.owner, "COMMENT ON LARGE OBJECT 70000 IS 'contract.pdf'")
code, printed = c.run("tenant", "import", "shop", "--from", source.reader)
say(printed)
if code:
    unreached("the import failed")
unnamed = [] if f"database {other}" in printed else [f"database {other}"]
for what, query in {
    "comment": "SELECT obj_description(70000, 'pg_largeobject')",
    "grant option": (
        "SELECT is_grantable FROM pg_largeobject_metadata, aclexplode(lomacl) WHERE grantee = 'reader'::regrole"
    ),
}.items():
    there, here = sql(source.owner, query), sql(c.url("shop/main"), query)
    say(f"{what}: source {there}, copy {here}")
    if there != here and "large object" not in printed.lower():
        unnamed.append(f"the large object's {what}")
verdict(unnamed, "left out and not named: " + ", ".join(unnamed))
