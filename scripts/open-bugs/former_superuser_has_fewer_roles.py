"""Through an ordinary role's view, a former superuser gets fewer rows from a policy that calls `pg_has_role`.

It has a member, and so joins no other role in the import. Control: it is a member of that role at the source.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
sql(
    source.url(),
    "CREATE ROLE boss LOGIN SUPERUSER; CREATE ROLE sales; CREATE ROLE viewer; CREATE ROLE deputy IN ROLE boss",
    "CREATE TABLE notes AS SELECT 'sales'::name team",
    "ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY own ON notes USING (pg_has_role(team, 'member'))",
    "CREATE VIEW shown AS SELECT * FROM notes; ALTER VIEW shown OWNER TO viewer",
    "GRANT SELECT ON notes, shown TO PUBLIC",
    *["GRANT sales TO boss"] * CONTROL,
)
count = "SELECT count(*) FROM shown"
expected = sql(source.url(user="boss"), count)
c.cli("tenant", "import", "shop", "--from", source.url())
found = sql(as_role(c.url("shop/main"), "boss"), count)
verdict(found != expected, f"it reads {found}, and read {expected} at the source")
