"""A masked copy keeps the originals of a hashed column as the names of roles, and does not say so.

Steps: each user has a role that is called by the user's mail address, as with a cloud's logins or a policy on
`current_user`. They get their rights from a group. `users.email` is hashed. Make a masked copy, and list the roles
on a fork.
Expected: the copy stops, or has other names. Got: it succeeds, prints nothing of this, and the fork lists all three
addresses.
Control: the roles are called by the users' numbers.
Cause: `mask_schema` in crates/logical/src/plan.rs searches the dump and the settings, but not the steps of
sql/roles.sql. A role that only has memberships is in neither.
Fix to try: search the roles' names too, and stop at one that stands out unless `--partial` is given. Better, give
the role its hash.
"""

from lib.imports import *

MAILS = ["ada.king@example.com", "bob.ray@example.org", "cy.young@example.net"]
source, c = Stock(version(17)), Small()
sql(
    source.owner,
    "create table users (id int primary key, email text); create role staff; grant select on users to staff",
)
for number, mail in enumerate(MAILS):
    name = f"user_{number}" if CONTROL else mail
    sql(source.owner, f"insert into users values ({number}, '{mail}')", f'create role "{name}" login in role staff')
rules = source.rules('[public.users]\nid = "keep"\nemail = "hash"\n')
code, printed = c.run("tenant", "import", "shop", "--from", source.reader, "--masking", rules)
if code:
    "users.email" in printed or unreached(printed)
    verdict(False, "the copy stops, and names the column")
readable = [name for name, in sql(c.fork("shop/pr"), "select rolname from pg_roles") if name in MAILS]
say("the fork has the roles", readable, "; the import names the column:", "email" in printed)
verdict(readable, "the originals can be read")
