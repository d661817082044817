"""After an import or a copy, a member of a former superuser sees rows that row security hid from it at the source.

Steps: `ops` is a member of the superuser `dba`, so that it can `SET ROLE` when it must. A table has a policy for
each role's own rows, and one `TO pg_read_all_data`, which lets the roles for backups and reports read all. Import
it, and copy it.
Expected: `ops` sees its one row. Got: it sees all three, both ways.
Control: `ops` is no member of `dba`.
Cause: crates/postgres/src/image/sql/roles/demote.sql grants `pg_read_all_data` to every former superuser, also to
one that has ordinary members. They inherit the membership, and with it each policy for that role.
Fix to try: give it only to the `joiners`. The others get grants in grants.sql anyway, and default privileges could
cover later tables.
"""

from lib.imports import *

source, c, ways = Stock(version(17)), Small(), ["files", "copy"]
sql(
    source.owner,
    "create role dba superuser; create role ops login; create role keeper",
    "select" if CONTROL else "grant dba to ops",
    "create table salaries as select unnest('{ops, ann, bob}'::text[]) as who; alter table salaries owner to keeper",
    "alter table salaries enable row level security; grant select on salaries to ops",
    "create policy own on salaries using (who = current_user)",
    "create policy backups on salaries for select to pg_read_all_data using (true)",
)
bring(c, source, *ways)
verdict(differences(c, source, ways, "ops", "select who from salaries order by 1"), "the member sees other rows")
