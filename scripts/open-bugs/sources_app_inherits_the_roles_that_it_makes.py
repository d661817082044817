"""From Postgres 16 on, a source's own `app` inherits each role that it makes in the tenant, and so passes that role's
policies.

Steps: `app` has `CREATEROLE`, and makes a role for each new customer. A group of all customers may read a table,
and `app` itself only its own row. Import the server, and copy it. As `app`, sign a customer up, and read the table.
Expected: one row, as at the source. Got: all three, both ways.
Control: Postgres 15.
Cause: crates/postgres/src/image/sql/roles.sql stores `createrole_self_grant = 'set, inherit'` for `app`, also where
that is the source's own, and a copy keeps it from the empty tenant.
Fix to try: store it only if `app` is free, and reset it in begin_demotion.sql otherwise, before the source's
settings are stored.
"""

from lib.imports import *

source, c, ways = Stock(15 if CONTROL else version(17)), Small(), ["files", "copy"]
sql(
    source.owner,
    "create role app login createrole; create role customers; create role keeper",
    "select" if CONTROL else "grant customers to app with admin true, inherit false, set false",
    "create table offers as select generate_series(1, 3) as id; alter table offers owner to keeper",
    "alter table offers enable row level security; grant select on offers to app, customers",
    "create policy teaser on offers to app using (id = 1); create policy paying on offers to customers using (true)",
)
bring(c, source, *ways)
for url in source.url("shop", "app"), *(c.url(way + "/main") for way in ways):
    sql(url, "create role customer_1 in role customers")
verdict(differences(c, source, ways, "app", "select count(*) from offers"), "app sees other rows")
