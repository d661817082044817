"""In a copy over SQL, a superuser's view or trigger does not reach tables of the source's `app`, or of another
superuser.

Steps: the source's tables belong to a role called `app`. In a second source they belong to the superuser `dba`.
`postgres` has made a view over a table with row security, and an audit trigger with SECURITY DEFINER. Import over
SQL.
Expected: both work as in the source, or the import names what is lost.
Got: success. The view gives 0 rows of 2, with no error, and every INSERT fails with "permission denied".
Cause: crates/logical/src/sql/roles.sql:5 leaves out `app`, and line 20 leaves out superusers. pg_read_all_data
hides that for plain reads, but gives no writes and does not pass row security.
Control: the owner is an ordinary role called `shop`.
"""

from lib.copies import *

source, c, wrong = Stock(17), Cluster(), []
sql(
    source.url(),
    "CREATE ROLE app LOGIN",
    "CREATE ROLE dba LOGIN SUPERUSER",
    "CREATE ROLE shop LOGIN",
    "CREATE ROLE web LOGIN",
)
for role in ["shop"] if CONTROL else ["app", "dba"]:
    name = "of" + role
    superuser, reader = source.shop(f"OWNER {role}", name)
    sql(superuser, "ALTER ROLE reader BYPASSRLS")
    sql(
        source.url(name, role),
        """
        CREATE TABLE orders (id int); GRANT INSERT ON orders TO web; CREATE TABLE audit (id int);
        CREATE TABLE notes (author name); INSERT INTO notes VALUES ('ada'), ('bob');
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (author = current_user)""",
    )
    sql(
        superuser,
        """
        CREATE VIEW all_notes AS SELECT count(*) FROM notes; GRANT SELECT ON all_notes TO web;
        CREATE FUNCTION note() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS
            $$ BEGIN INSERT INTO public.audit VALUES (new.id); RETURN new; END $$;
        CREATE TRIGGER note AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION note()""",
    )
    code, printed = silt(c, "tenant", "import", name, "--from", reader)
    if code:
        unreached(printed)
    if f"the access of postgres to what {role} has" in printed:
        continue
    for query in ("TABLE all_notes", "INSERT INTO orders VALUES (1)"):
        there, here = [
            attempt(sql, url, query)[1] for url in (source.url(name, "web"), as_role(c.url(name + "/main"), "web"))
        ]
        say(f"owner {role}: {query}: source {there}, copy {here}")
        if there != here:
            wrong.append(query)
verdict(wrong, f"{len(wrong)} statements answer otherwise than in the source")
