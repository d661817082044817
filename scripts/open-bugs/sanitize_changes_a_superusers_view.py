"""After `silt tenant sanitize`, a superuser's view and SECURITY DEFINER function lack rows if `app` is under row
security. With `noinherit`, `app` has that attribute instead, and they fail. `control` has neither."""

from lib.nodes import *

c = Small("--pageservers", 1)
url = c.tenant("t")
trigger = "alter role app noinherit" if "noinherit" in sys.argv else "grant select on t to app"
sql(c.cli("url", "t/main", "--admin"), "create role owner",
    "create table t as select unnest('{app,a,b}'::text[]) who", "alter table t owner to owner",
    "select 1" if CONTROL else trigger,
    "alter table t enable row level security", "create policy own on t using (who = current_user)",
    "create view v as table t", "grant select on v to public",
    "create function f() returns bigint security definer language sql as 'select count(*) from public.t'")
counts = "select count(*), f() from v"
(before := sql(url, counts)) == [(3, 3)] or unreached(before)
say(c.cli("tenant", "sanitize", "t"))
after = attempt(sql, url, counts)[1]
verdict(after != before, f"the view and the function counted {before}, and now {after}")
