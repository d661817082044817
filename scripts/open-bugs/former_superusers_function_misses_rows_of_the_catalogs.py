"""A superuser's SECURITY DEFINER function silently gets fewer rows from `information_schema` and `pg_stat_activity`.

Steps: `app` owns two tables with a foreign key. `postgres` has made two functions for it, as is usual for tools and
monitoring: one lists the keys that refer to a table, and one counts the active sessions. Import the server, and
copy it. Call both as `app`.
Expected: one key and one session. Got: none of either, both ways, with no error and no warning.
Control: the role is called `web`.
Cause: crates/postgres/src/image/sql/roles/demote.sql lets nobody join `app` or its members, and a superuser with an
ordinary member joins nobody. The grants that stand in count for neither view, which ask for the owner's membership.
Fix to try: give the `joiners` `pg_read_all_stats`. For the rest, name each SECURITY DEFINER function of a former
superuser that mentions `information_schema`, `pg_stat_` or `pg_has_role`, and stop unless `--partial` is given.
"""

from lib.imports import *

source, c, ways = Stock(version(17)), Small(), ["files", "copy"]
role = "web" if CONTROL else "app"
sql(
    source.owner,
    f"create role {role} login; grant create on schema public to {role}",
    """create function keys_to(text) returns setof text language sql security definer as $$
        select constraint_name from information_schema.constraint_column_usage
        join information_schema.referential_constraints using (constraint_name) where table_name = $1 $$""",
    """create function active() returns bigint language sql security definer as $$
        select count(*) from pg_stat_activity where state = 'active' and pid = pg_backend_pid() $$""",
)
sql(
    source.url("shop", role),
    "create table users (id int primary key); create table orders (buyer int references users)",
)
bring(c, source, *ways, may_stop_for="keys_to")
queries = ["select * from keys_to('users')", "select active()"]
verdict(any([differences(c, source, ways, role, it) for it in queries]), "the functions give fewer rows")
