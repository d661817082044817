"""In a copy over SQL, two kinds of row security still thin a superuser's view.

Steps: a superuser has a view of a table with forced row security. Import over SQL, and read the view as `app`, which
the source lacks. Then add a restrictive policy, import again, and read the view as an ordinary role.
Expected: both rows, as every role gets in the source.
Got: none. The import names each case.
Cause: only a superuser can give BYPASSRLS, so crates/logical/src/sql/exemptions.sql makes a permissive policy. That
cannot lift a restrictive one, and must pass over the role's members, such as `app`.
Control: row security is not forced.
"""

from lib.copies import *

source, c, wrong = Stock(17), Cluster(), []
owner, reader = source.shop()
sql(
    owner,
    """ALTER ROLE reader BYPASSRLS; CREATE ROLE web LOGIN; CREATE TABLE notes AS SELECT generate_series(1, 2) AS id;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE VIEW shown AS TABLE notes; GRANT SELECT ON shown TO web""",
)
if not CONTROL:
    sql(owner, "ALTER TABLE notes FORCE ROW LEVEL SECURITY")
for role, change in [("app", "SELECT"), ("web", "CREATE POLICY never ON notes AS RESTRICTIVE USING (false)")]:
    sql(owner, change)
    code, printed = silt(c, "tenant", "import", role, "--from", reader)
    if code:
        unreached(printed)
    if sql(as_role(c.url(role + "/main"), role), "TABLE shown") != sql(source.url("shop", "web"), "TABLE shown"):
        wrong.append(role)
verdict(wrong, "the view lacks rows for " + " and ".join(wrong))
