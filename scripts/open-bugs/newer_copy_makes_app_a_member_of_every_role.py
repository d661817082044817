"""A copy of Postgres 15 into a later version makes the source's `app` a member of every role, so a policy shows it all
rows.

Steps: the source's `app` has `CREATEROLE`, as that of every tenant does. A policy asks `pg_has_role(team,
'member')`, and `app` is in one of three teams. Copy it with `--postgres 17`, and read the table by the tenant's
URL.
Expected: one row. Got: all three, and the import names nothing.
Control: the copy stays on 15.
Cause: crates/logical/src/sql/role_facts.sql turns `CREATEROLE` of 15 into a membership with the ADMIN option in
each role. `pg_has_role(..., 'member')` counts that, which is why demote.sql gives it to no `app` that is in use.
Fix to try: give no such memberships, and name the roles that `app` can no longer manage, as after `pg_upgrade`.
"""

from lib.imports import *

source, c = Stock(15), Small()
sql(
    source.owner,
    "create role red; create role green; create role blue; create role app login createrole in role red",
    "create table plans as select unnest('{red, green, blue}'::name[]) as team; grant select on plans to app",
    "alter table plans enable row level security; create policy own on plans using (pg_has_role(team, 'member'))",
    "alter role reader bypassrls",
)
c.cli("tenant", "import", "copy", "--from", source.reader, "--postgres", 15 if CONTROL else version(17))
verdict(differences(c, source, ["copy"], "app", "select team from plans order by 1"), "app sees other rows")
