"""A copy over SQL silently drops a custom setting whose value is empty, so a policy hides every row.

Steps: postgresql.conf has `app.tenant = ''`, the usual way to declare a setting that sessions fill in. A policy
shows all rows while it is empty, and one tenant's otherwise. Copy the database, and count the rows as an ordinary
role.
Expected: 2 rows, as at the source and after an import of files. Got: 0 rows, and the import names nothing.
`current_setting('app.tenant')` without its second argument fails there.
Control: the setting's value is `all`.
Cause: crates/logical/src/sql/custom_setting.sql has `WHERE value <> ''`, so that an empty value counts as none.
Fix to try: keep an empty value. Only a connection that a pooler has lent before can have one that the server lacks:
name it then.
"""

from lib.imports import *

source, c = Stock(version(17)), Small()
everybody = "all" if CONTROL else ""
configure(source, f"app.tenant = '{everybody}'")
sql(
    source.owner,
    "create role web login; create table orders (tenant text); insert into orders values ('a'), ('b')",
    "alter table orders enable row level security; grant select on orders to web",
    f"create policy by_tenant on orders using (current_setting('app.tenant', true) in ('{everybody}', tenant))",
)
printed = bring(c, source, "copy")["copy"]
say("the import names the setting:", "app.tenant" in printed)
verdict(differences(c, source, ["copy"], "web", "select count(*) from orders"), "the role gets other rows")
