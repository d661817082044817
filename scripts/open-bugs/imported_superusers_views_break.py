"""After an import of files, the views of `postgres` fail or silently lose rows if another role owns the table.

Steps: the role `shop` owns the tables. `postgres` has made a view, a view over a table with row security, a
materialized view and an audit trigger with SECURITY DEFINER. Import the running server's files.
Expected: they answer as in the source. A copy over SQL of the same source gets all four right.
Got: the import succeeds, and prints only "the owner of N objects of superusers". The view, the REFRESH and every
INSERT fail with "permission denied for table", for each role, `admin` too. The view over row security gives 0 rows
of 2, with no error.
Cause: crates/postgres/src/image/sql/adopt_cluster.sql:18 makes the heir a bare role, and adopt_database.sql:47
gives it the objects. grant_owners.sql:11 lets only `app` join the owners. The copy over SQL has the missing step:
crates/logical/src/sql/roles.sql:15-23.
Control: `shop` makes the same objects.
"""

from lib.copies import *

source, c = Stock(16), Cluster()
sql(source.url(), "CREATE ROLE shop LOGIN", "CREATE ROLE web LOGIN", "CREATE DATABASE shop OWNER shop")
sql(
    source.url("shop", "shop"),
    """
    CREATE TABLE orders (id int); INSERT INTO orders VALUES (1), (2); GRANT INSERT ON orders TO web;
    CREATE TABLE audit (id int);
    CREATE TABLE notes (author name); INSERT INTO notes VALUES ('ada'), ('bob'); GRANT SELECT ON notes TO PUBLIC;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (author = current_user)""",
)
sql(
    source.url("shop", "shop" if CONTROL else "postgres"),
    """
    CREATE VIEW report AS SELECT count(*) FROM orders;
    CREATE VIEW all_notes AS SELECT count(*) FROM notes;
    CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders;
    GRANT SELECT ON report, all_notes TO web;
    CREATE FUNCTION note() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO public.audit VALUES (new.id); RETURN new; END $$;
    CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()""",
)

code, printed = silt(c, "tenant", "import", "shop", "--from", source.url("shop"))
say(printed)
if code or "Uploading" not in printed:
    unreached("the files were not imported")

copy, wrong = c.url("shop/main"), []
for query, there, here in [
    ("TABLE report", source.url("shop", "web"), as_role(copy, "web")),
    ("TABLE all_notes", source.url("shop", "web"), as_role(copy, "web")),
    ("INSERT INTO orders VALUES (3)", source.url("shop", "web"), as_role(copy, "web")),
    ("REFRESH MATERIALIZED VIEW totals", source.url("shop"), copy),
    ("TABLE report", source.url("shop"), c.cli("url", "shop/main", "--admin")),
]:
    there, here = [attempt(sql, url, query)[:2] for url in (there, here)]
    if not there[0]:
        unreached(f"the source refuses {query}: {there[1]}")
    say(f"{query}: source {there[1]}, tenant {here[1]}")
    if there != here:
        wrong.append(query)
verdict(wrong, f"{len(wrong)} of 5 statements answer otherwise than in the source")
