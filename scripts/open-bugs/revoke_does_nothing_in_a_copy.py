"""From Postgres 16 on, a role of a copy cannot take back a membership that it gave at the source: REVOKE does nothing.

Steps: as on hosted servers, the master role is no superuser but has `CREATEROLE`. It has made `editors` and `ann`,
and granted the one to the other. Copy the database. As the master, `REVOKE editors FROM ann`, as a migration or the
application would. Then read, as `ann`, a table whose policy is for editors.
Expected: no row, as at the source. Got: the REVOKE succeeds with a mere warning, and `ann` still sees the drafts.
Control: Postgres 15.
Cause: from 16 on, REVOKE takes only what the revoker has granted. crates/logical/src/sql/roles.sql merges each
membership's rows, and has `app` grant it, so the grantor becomes `silt_role_admin` or the superuser. Nothing
compares or names that.
Fix to try: send the grantors' OIDs to the superuser's step, and have it grant each membership again with `GRANTED
BY`, those with the ADMIN option first, as `pg_dumpall` does.
"""

from lib.imports import *

source, c = Stock(15 if CONTROL else version(17)), Small()
sql(source.owner, "create role master login createrole; grant create on schema public to master")
sql(
    source.url("shop", "master"),
    "create role editors; create role ann login; grant editors to ann",
    "create table drafts as select 1 as id; grant select on drafts to ann",
    "alter table drafts enable row level security; create policy edit on drafts to editors using (true)",
)
bring(c, source, "copy")
for url in source.url("shop", "master"), as_role(c.url("copy/main"), "master"):
    sql(url, "revoke editors from ann")
verdict(differences(c, source, ["copy"], "ann", "select count(*) from drafts"), "the membership outlives its REVOKE")
