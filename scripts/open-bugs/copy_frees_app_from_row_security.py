"""If the source's restricted role is called `app`, a copy over SQL lifts its row security and its limits, and does not
say so.

Steps: `migrator` owns a table with row security. The application logs in as `app`, and may only read its own rows.
Import.
Expected: `app` sees what it sees in the source, or the import says that it no longer does.
Got: it sees every row, and nothing is named. Tests of the policies then pass or fail for the wrong reason.
Cause: crates/logical/src/sql/roles.sql:5 merges the source's `app` with Silt's, and line 8 makes that a member of
every owner. docs/import-export.md says so for files; docs/production-copy.md speaks only of `admin`.
Control: the restricted role is called `web`.
"""

from lib.copies import *

source, c, role = Stock(17), Cluster(), "web" if CONTROL else "app"
owner, reader = source.shop()
sql(
    owner,
    f"""CREATE ROLE migrator; CREATE ROLE {role} LOGIN; ALTER ROLE reader BYPASSRLS;
    CREATE TABLE notes (customer text); INSERT INTO notes VALUES ('acme'), ('other');
    ALTER TABLE notes OWNER TO migrator;
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON notes USING (customer = current_setting('my.customer'));
    GRANT SELECT ON notes TO {role}""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say(printed)
is_named = any(words in printed for words in ("role app", "`app`", '"app"'))
if code and not is_named:
    unreached("the import failed")
if code:
    verdict(False, "")
there, here = [
    sql(url, "SET my.customer = 'acme'", "TABLE notes")
    for url in (source.url("shop", role), as_role(c.url("shop/main"), role))
]
say("source:", there, " copy:", here)
verdict(there != here and not is_named, "the role sees rows that the source hides from it")
