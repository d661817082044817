"""An export has another default text search than its branch, so searches that found rows find none.

Steps: in a new tenant, store to_tsvector(title) and search with plainto_tsquery(words), as most applications do.
Export, start the directory as the manual says, and search again.
Expected: the same rows.
Got: none, with no error. The branch has default_text_search_config = english and the export has simple. Rows that
are written there get vectors of the other kind.
Cause: computes get `english` from crates/compute/src/postmaster/settings.rs:34. The export's postgresql.conf
(crates/postgres/src/directory/export.rs:57-67, boot.rs:189-199) lacks it, so Postgres's built-in default applies.
Control: the database has the setting as its own.
"""

from lib.copies import *

c = Cluster()
url = c.tenant("shop", postgres="17")
if CONTROL:
    sql(url, "ALTER DATABASE app SET default_text_search_config = 'english'")
sql(
    url,
    "CREATE TABLE products AS SELECT title, to_tsvector(title) AS words FROM unnest('{Running shoes, Walking"
    " shoes}'::text[]) title",
)

directory = tempfile.mkdtemp(prefix="export-")
os.chmod(directory, 0o755)
atexit.register(shutil.rmtree, directory, ignore_errors=True)
c.cli("tenant", "export", "shop/main", "--to", directory + "/data")
export = Stock(17, data=directory + "/data")

query = (
    "SELECT current_setting('default_text_search_config'), count(*) FROM products WHERE words @@"
    " plainto_tsquery('shoes')"
)
branch, exported = sql(url, query)[0], sql(export.url("app", "admin"), query)[0]
say("branch:", branch, " export:", exported)
if branch[1] != 2:
    unreached("the branch does not find its own rows")
verdict(exported[1] != 2, "the same search finds other rows in the export")
