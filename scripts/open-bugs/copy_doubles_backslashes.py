"""A copy over SQL doubles every backslash in the schema if the source has standard_conforming_strings = off.

Steps: a source with `ALTER DATABASE shop SET standard_conforming_strings = off`, as old applications have. It has a
default, a check, a generated column and a view, each with a backslash. Import it with the manual's reading role.
Expected: the same rows and the same behaviour, or a refusal.
Got: the import succeeds and names nothing. The generated column has other values, the view has no rows, the default
is another text, and the check lets a bad row in.
Cause: `pg_dump` writes literals as the source's session spells them, and says so in its entry STDSTRINGS.
crates/logical/src/plan.rs:19-20 and 262 throw that entry away, and crates/logical/src/connection/mod.rs:39 runs the
statements with the setting on. crates/logical/src/snapshot.rs:100 gives `pg_dump` no settings of its own.
Control: the source keeps the default, on.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(
    owner,
    r"""
    CREATE TABLE contacts (
        id int PRIMARY KEY,
        phone text CHECK (phone !~ '\s'),
        digits text GENERATED ALWAYS AS (regexp_replace(phone, '\D', '', 'g')) STORED,
        folder text DEFAULT 'C:\files');
    INSERT INTO contacts (id, phone) VALUES (1, '+1-555-0101'), (2, '555-0102');
    CREATE VIEW abroad AS SELECT id FROM contacts WHERE phone ~ '^\+\d'""",
)
if not CONTROL:
    sql(owner, "ALTER DATABASE shop SET standard_conforming_strings = off")

code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say(printed)
if code and not CONTROL and "standard_conforming_strings" in printed:
    verdict(False, "")
if code:
    unreached("the import failed")

wrong = []
for what, query in {
    "generated column": "SELECT id, digits FROM contacts ORDER BY id",
    "view": "TABLE abroad",
    "default": "INSERT INTO contacts (id) VALUES (3) RETURNING folder",
    "check": "INSERT INTO contacts (id, phone) VALUES (4, 'a b') RETURNING id",
}.items():
    there, here = [attempt(sql, url, query) for url in (owner, c.url("shop/main"))]
    there, here = [result if ok else "refused" for ok, result, _ in (there, here)]
    say(f"{what}: source {there}, copy {here}")
    if there != here:
        wrong.append(what)
verdict(wrong, "these differ from the source: " + ", ".join(wrong))
