"""From Postgres 16 on, a source's own `app` sees every row of a table whose policy asks for a built-in role's members.

Steps: the source has an ordinary `app`, and a policy `who = current_user OR pg_has_role('pg_read_all_data',
'member')`. Import it, and copy it. Read the table by the tenant's URL.
Expected: one row. Got: all three, both ways, with no warning.
Control: the same on Postgres 15.
Cause: crates/postgres/src/image/sql/roles.sql makes `app` a member of `silt_role_admin`, and that of nearly every
built-in role with only the ADMIN option. `pg_has_role(..., 'member')` counts those. demote.sql spares an `app` that
is in use such memberships in the source's roles, for this very reason, but not those in the built-in ones.
Fix to try: unless `app` is free, do not grant it `silt_role_admin`, in imports and in begin_demotion.sql.
"""

from lib.imports import *

source, c, ways = Stock(15 if CONTROL else version(17)), Small(), ["files", "copy"]
sql(
    source.owner,
    "create role app login; create role keeper",
    "create table salaries as select unnest('{app, ann, bob}'::text[]) as who; alter table salaries owner to keeper",
    "alter table salaries enable row level security; grant select on salaries to app",
    "create policy own on salaries using (who = current_user or pg_has_role('pg_read_all_data', 'member'))",
)
bring(c, source, *ways)
verdict(differences(c, source, ways, "app", "select who from salaries order by 1"), "app sees other rows")
