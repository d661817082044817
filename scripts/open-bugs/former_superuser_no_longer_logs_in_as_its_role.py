"""A former superuser whose sessions begin as `app` now stays itself, so it passes row security and owns what it makes.

Steps: `deploy` is a superuser with `ALTER ROLE deploy SET role = 'app'`, so that what it makes is the
application's. Import the server, and copy it. Log in as `deploy`, and read a table that has a policy.
Expected: the session is `app`'s, and sees one row. Got: it is `deploy`'s, and sees both, both ways. The import
names nothing, and the login only gets a warning, which drivers do not show.
Control: the role is called `web`.
Cause: a superuser may set any role. crates/postgres/src/image/sql/roles/demote.sql lets nobody join `app`, and a
superuser with an ordinary member joins nobody, so Postgres passes over the stored setting.
Fix to try: after the demotion, look for stored values of `role` that their holder may no longer set. Grant that one
membership if it makes no circle and reaches no ordinary role, and otherwise name it and stop unless `--partial` is
given.
"""

from lib.imports import *

source, c, ways = Stock(version(17)), Small(), ["files", "copy"]
role = "web" if CONTROL else "app"
sql(
    source.owner,
    f"create role {role} login; create role deploy login superuser; alter role deploy set role = '{role}'",
    f"create table orders as select generate_series(1, 2) as id; grant select on orders to {role}",
    "alter table orders enable row level security; create policy first on orders using (id = 1)",
)
bring(c, source, *ways, may_stop_for="deploy")
verdict(differences(c, source, ways, "deploy", "select current_user, count(*) from orders"), "the role gets other rows")
