"""If an import has row security, a fork's URL deletes rows that admin's row security denies it.

Control: a new tenant.
"""

from lib.imports import *

c = Small()
if CONTROL:
    c.tenant("shop", version(17))
else:
    s = Stock(version(17))
    sql(s.url(), "CREATE TABLE t (); ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    s.stop()
    imp(c, "shop", s.data) or unreached("no import")
sql(
    c.admin("shop/main"),
    """CREATE TABLE audit (open bool); INSERT INTO audit VALUES (true), (false);
GRANT SELECT, DELETE ON audit TO PUBLIC;
ALTER TABLE audit ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON audit USING (open)""",
)
f = c.fork("shop/f")
roles = ["app"] + [r for r, in sql(f, "SELECT rolname FROM pg_roles WHERE rolbypassrls AND NOT rolsuper")]
got = {r: ask(f, f"SET ROLE {r}", "DELETE FROM audit WHERE NOT open RETURNING open") for r in roles}
say(got)
verdict([(False,)] in got.values(), "a fork's URL passes a superuser's row security")
