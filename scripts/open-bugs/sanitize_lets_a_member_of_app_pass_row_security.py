"""After `silt tenant sanitize`, a member of `app` passes row security, if a superuser owns any view.
`control` has no view."""

from lib.nodes import *

c = Small("--pageservers", 1)
reader = c.tenant("t").replace("//app", "//reader", 1)
sql(c.cli("url", "t/main", "--admin"), "create role owner", "create role reader login in role app",
    "create table t as select unnest('{reader,a,b}'::text[]) who", "alter table t owner to owner",
    "grant select on t to reader",
    "alter table t enable row level security", "create policy own on t using (who = current_user)",
    "select 1" if CONTROL else "create view unrelated as select 1")
(before := sql(reader, "table t")) == [("reader",)] or unreached(before)
say(c.cli("tenant", "sanitize", "t"))
verdict((after := sql(reader, "table t")) != before, f"reader saw {before}, and now sees {after}")
