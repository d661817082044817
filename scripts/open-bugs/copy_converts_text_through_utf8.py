"""A copy over SQL converts all text to UTF-8 and back, which changes some letters and fails on others.

Steps: import two sources with no masking. One is EUC_JP, with two of the signs that Windows writes in NEC's row 13.
One is WIN1252, with a closing quote that an application once stored as UTF-8. `pg_dump` copies both as they are.
Expected: the same bytes.
Got: the first succeeds with other bytes (adf0 becomes a2e2), so two rows that differed are equal. The second fails:
"character with byte sequence 0x9d in encoding WIN1252 has no equivalent in encoding UTF8".
Cause: both sessions keep the client encoding UTF8, unless the database is SQL_ASCII
(crates/logical/src/connection/mod.rs:43-44). Only hashed columns need that.
Control: both hold only letters that convert back to themselves.
"""

from lib.copies import *

source, c, wrong = Stock(17), Cluster(), []
for name, encoding, values in [
    ("japan", "EUC_JP", ["a4a2", "a2e2"] if CONTROL else ["adf0", "a2e2", "adfa"]),
    ("legacy", "WIN1252", ["94"] if CONTROL else ["e2809d"]),
]:
    owner, reader = source.shop(f"TEMPLATE template0 ENCODING '{encoding}' LOCALE 'C'", name)
    sql(
        owner,
        "CREATE TABLE notes (id serial, body text)",
        *[f"INSERT INTO notes (body) VALUES (convert_from(decode('{it}', 'hex'), '{encoding}'))" for it in values],
    )
    code, printed = silt(c, "tenant", "import", name, "--from", reader)
    if code and "byte sequence" not in printed:
        unreached(printed)
    query = f"SELECT encode(convert_to(body, '{encoding}'), 'hex') FROM notes ORDER BY id"
    copied = printed.splitlines()[-1] if code else [row[0] for row in sql(c.url(name + "/main"), query)]
    say(f"{encoding}: source {values}, copy {copied}")
    if copied != values:
        wrong.append(encoding)
verdict(wrong, "the text did not arrive as it is in " + " and ".join(wrong))
