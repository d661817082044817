"""In a copy over SQL, a grant of a table's owner becomes one of another role. Revoking from that role then takes it
away.

Steps: the owner `shop` has granted SELECT to `analyst` WITH GRANT OPTION, and to `web`. Import. As `shop`, run the
migration REVOKE SELECT ... FROM analyst CASCADE.
Expected: `web` still reads the table, as in the source.
Got: it does not, since the copy has `analyst` as the grantor of its right.
Cause: crates/logical/src/plan.rs:297-302 runs grants as `app`, which is a member of every role. Postgres then names
as grantor the first of those roles that has the grant option. Only for a superuser is that always the owner.
Control: `analyst` has no grant option.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(
    owner,
    f"""CREATE ROLE analyst; CREATE ROLE shop LOGIN; CREATE ROLE web;
    CREATE TABLE orders (id int); ALTER TABLE orders OWNER TO shop;
    GRANT SELECT ON orders TO analyst {'' if CONTROL else 'WITH GRANT OPTION'}; GRANT SELECT ON orders TO web""",
)
code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
if code:
    unreached(printed)


def migrate(url):
    say(sql(url, "SELECT relacl::text FROM pg_class WHERE relname = 'orders'"))
    return sql(
        url, "REVOKE SELECT ON orders FROM analyst CASCADE", "SELECT has_table_privilege('web', 'orders', 'select')"
    )


there, here = migrate(source.url("shop", "shop")), migrate(as_role(c.url("shop/main"), "shop"))
say("web may read: source", there, " copy", here)
verdict(there != here, "the same migration has another effect in the copy")
