"""A source whose only role is the superuser `app` (FIRST=admin for `admin`). After the import its SECURITY DEFINER
functions cannot alter its tables, and a replaced view cannot read a new table. Control: the superuser is
`postgres`. The source forces row security on one table.
"""

from lib.imports import *

first = "postgres" if CONTROL else os.environ.get("FIRST", "app")
s, c = Stock(version(17), initdb=("-U", first)), Small()
u = s.url("postgres", first)
sql(
    u,
    """CREATE TABLE ev (id serial, d int) PARTITION BY LIST (d); CREATE TABLE ev0 PARTITION OF ev FOR VALUES IN (0);
CREATE TABLE users (id int); INSERT INTO users VALUES (1); CREATE VIEW v AS SELECT id FROM users;
CREATE TABLE guarded (); ALTER TABLE guarded FORCE ROW LEVEL SECURITY;
CREATE FUNCTION add_part() RETURNS int SECURITY DEFINER LANGUAGE plpgsql
AS 'BEGIN CREATE TABLE ev1 PARTITION OF ev FOR VALUES IN (1); RETURN 1; END';
CREATE FUNCTION wipe() RETURNS int SECURITY DEFINER LANGUAGE plpgsql
AS 'BEGIN TRUNCATE ev RESTART IDENTITY; RETURN 1; END';
CREATE FUNCTION tables() RETURNS bigint SECURITY DEFINER LANGUAGE sql
AS $$SELECT count(*) FROM information_schema.tables WHERE table_name = 'profiles'$$""",
)
s.stop()
imp(c, "shop", s.data) or unreached("no import")
s.start()
bad = 0
for q in [
    ["SELECT add_part()"],
    ["SELECT wipe()"],
    [
        "CREATE TABLE profiles AS SELECT 1 AS id, 'x' AS bio",
        "CREATE OR REPLACE VIEW v AS SELECT id, bio FROM users JOIN profiles USING (id)",
        "TABLE v",
    ],
    ["SELECT tables()"],
]:
    a, b = ask(u, *q), ask(c.url("shop/main"), *(["SET ROLE postgres"] if CONTROL else []), *q)
    say(q[-1], "| source:", a, "| tenant:", b)
    bad += a != b
say("owner of v:", ask(c.url("shop/main"), "SELECT viewowner FROM pg_views WHERE viewname = 'v'"))
verdict(bad, "what worked in the source fails in the tenant")
