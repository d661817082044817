"""After an import of files, a source's restricted role `app` sees the rows that its policy hid.

Steps: `shop` owns a table with row security, of which `app` may see one row. Import the files.
Expected: one row. Got: both.
Cause: crates/postgres/src/image/sql/grant_owners.sql makes `app` a member of every owner.
Control: the role is called `web`.
"""

from lib.copies import *

source, c, role = Stock(17), Cluster(), "web" if CONTROL else "app"
sql(source.url(), "CREATE ROLE shop LOGIN", f"CREATE ROLE {role} LOGIN", "CREATE DATABASE shop OWNER shop")
sql(
    source.url("shop", "shop"),
    """
    CREATE TABLE notes AS SELECT generate_series(1, 2) AS id; GRANT SELECT ON notes TO PUBLIC;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON notes USING (id = 1)""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", source.url("shop"))
if code or "Uploading" not in printed:
    unreached("the files were not imported")
there, here = [sql(url, "TABLE notes") for url in (source.url("shop", role), as_role(c.url("shop/main"), role))]
verdict(here != there, f"the source shows {there}, and the tenant {here}")
