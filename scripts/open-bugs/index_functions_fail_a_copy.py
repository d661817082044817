"""Three kinds of function in an index fail a copy over SQL.

Steps: on 17, index a function that reads its own table, which has a key; one that reads another role's table; and
one that calls another by its short name. Import each source over SQL.
Expected: three copies.
Got: "could not read blocks", "permission denied" and "does not exist", after the rows are loaded.
Cause: the planner opens the index that is being built. Indexes are built as their owners, before the grants.
From 17 on, ANALYZE has a fixed search path.
Control: the function returns its argument.
"""

from lib.copies import *

source, c, failed = Stock(17), Cluster(), []
owner, reader = source.shop()
sql(
    owner,
    """CREATE ROLE clerk; CREATE TABLE other AS SELECT 1 AS id; GRANT SELECT ON other TO clerk;
    CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1""",
)
for name, value, error in [
    ("own", "(SELECT count(*) FROM public.items)", "could not read block"),
    ("other", "(TABLE public.other)", "permission denied"),
    ("short", "same($1)", "does not exist"),
]:
    sql(
        owner,
        f"""DROP TABLE IF EXISTS items; CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN {"$1" if CONTROL else value}; END'; CREATE TABLE items (id int PRIMARY KEY);
        ALTER TABLE items OWNER TO clerk; CREATE INDEX ON items (f(id)); INSERT INTO items VALUES (1)""",
    )
    code, printed = silt(c, "tenant", "import", name, "--from", reader)
    if code and error not in printed:
        unreached(printed)
    if code:
        failed.append(name)
verdict(failed, "these copies failed: " + ", ".join(failed))
