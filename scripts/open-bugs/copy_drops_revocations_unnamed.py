"""A copy over SQL gives roles rights that the source has revoked, and does not name that.

Steps: the source revokes CONNECT and TEMPORARY on its database from PUBLIC, and EXECUTE on pgcrypto's
pgp_sym_decrypt.
Expected: the role `web` has none of the three in the copy, or the import names each.
Got: `web` has all three, and nothing is named. A test that such a role is kept out gives another result than in
production.
Cause: crates/logical/src/plan.rs:264 drops the database's ACL, and crates/logical/src/sql/roles.sql:41-44 brings
back only CREATE. For the function, Postgres answers `app` with a warning, "no privileges could be revoked", which
crates/logical/src/rehearsal.rs:84 takes for success.
Control: nothing is revoked.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, "CREATE ROLE web LOGIN; CREATE EXTENSION pgcrypto; GRANT CONNECT ON DATABASE shop TO reader")
if not CONTROL:
    sql(
        owner,
        "REVOKE ALL ON DATABASE shop FROM PUBLIC; REVOKE ALL ON FUNCTION pgp_sym_decrypt(bytea, text) FROM PUBLIC",
    )
code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
say(printed)
if code:
    unreached("the import failed")

omissions = [
    line.lower() for line in printed.splitlines() if line.startswith("Leaving out") and "SUPERUSER" not in line
]
unnamed = []
for word, query in [
    ("database", "has_database_privilege('web', current_database(), 'connect')"),
    ("database", "has_database_privilege('web', current_database(), 'temporary')"),
    ("pgp_sym_decrypt", "has_function_privilege('web', 'pgp_sym_decrypt(bytea, text)', 'execute')"),
]:
    there, here = [sql(url, "SELECT " + query)[0][0] for url in (owner, c.url("shop/main"))]
    say(f"{query}: source {there}, copy {here}")
    if there != here and not any(word in line for line in omissions):
        unnamed.append(query)
verdict(unnamed, f"{len(unnamed)} privileges differ, and the import has not named them")
