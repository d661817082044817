"""In a copy, the SECURITY DEFINER function of a superuser or a BYPASSRLS role runs the table's own policies, and fails.

Three usual patterns: a policy that calls such a function on its own table; a login lookup before `app.tenant` is set;
and `SET row_security = off`. Control: the table's owner owns the functions, and row security is not forced.
`bypass` uses a role with BYPASSRLS and no FORCE, in place of the superuser and FORCE.
"""

from lib.copies import *

source, c = Stock(17), Cluster("--pageservers", 1)
owner, reader = source.shop()
definer = "migrator" if CONTROL else "service" if "bypass" in sys.argv else "postgres"
sql(owner, """CREATE ROLE migrator; CREATE ROLE web LOGIN; CREATE ROLE service BYPASSRLS;
    CREATE TABLE members (org int, who text); INSERT INTO members VALUES (1, 'web'), (1, 'ada'), (2, 'bob');
    CREATE TABLE users (org int, login text); INSERT INTO users VALUES (1, 'ada'), (2, 'bob');
    CREATE FUNCTION is_member(o int) RETURNS bool STABLE SECURITY DEFINER LANGUAGE sql
        AS $$ SELECT EXISTS (SELECT FROM public.members WHERE org = o AND who = session_user) $$;
    CREATE FUNCTION org_of(l text) RETURNS int SECURITY DEFINER LANGUAGE sql
        AS $$ SELECT org FROM public.users WHERE login = l $$;
    CREATE FUNCTION user_count() RETURNS int8 SECURITY DEFINER SET row_security = off LANGUAGE sql
        AS $$ SELECT count(*) FROM public.users $$;
    CREATE POLICY tenant_isolation ON members USING (is_member(org));
    CREATE POLICY tenant_isolation ON users USING (org = current_setting('app.tenant')::int);
    GRANT SELECT ON members, users TO web, service""")
for table in "members", "users":
    sql(owner, f"ALTER TABLE {table} OWNER TO migrator, ENABLE ROW LEVEL SECURITY"
        + (", FORCE ROW LEVEL SECURITY" if definer == "postgres" else ""))
for function in "is_member", "org_of", "user_count":
    sql(owner, f"ALTER FUNCTION {function} OWNER TO {definer}")
code, printed = silt(c, "tenant", "import", "shop", "--from", owner, "--logical")
say(printed)
if code:
    sys.exit(0 if "nothing was copied" in printed else 2)
differs = []
for query in "SELECT who FROM members ORDER BY 1", "SELECT org_of('bob')", "SELECT user_count()":
    there = sql(source.url("shop", "web"), query)
    here = attempt(sql, as_role(c.url("shop/main"), "web"), query)[1]
    say(query, "| source:", there, "| copy:", str(here)[:110])
    differs += [query] * (here != there)
verdict(differs, f"the copy answers otherwise: {differs}")
