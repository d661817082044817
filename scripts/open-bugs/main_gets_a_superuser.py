"""With `--fork-superuser`, `app` becomes a superuser on `main`.

Steps, with only a tenant's token: fork `main` at an earlier LSN as `good`, as after a bad migration. Unprotect and
delete `main`. Fork `good` as `main`, and protect that. `undelete --as main` and `restore --keep-as main` give the
name to a fork too.
Expected: an ordinary `app` on `main`, or a refusal, as `replace` gives for the same move.
Got: the ordinary URL of the protected `main` is a superuser, and runs programs. Nothing says so, and no field of
the branch shows it. It stays so after `--fork-superuser false`, and all later forks inherit it.
Control: the setting is off.
Cause: crates/controller/src/branches/mod.rs:198 does not look at the new branch's name. Nor do
branches/undelete.rs:60 and `record_restore` in branches/change.rs.
"""

from lib.access import *

c = Cluster()
sql(c.tenant("shop"), "create table orders as select 1 id")
good = c.lsn("shop/main")
sql(c.url("shop/main"), "drop table orders")
if not CONTROL:
    c.cli("tenant", "update", "shop", "--fork-superuser", "true")
owner, branches = token(c, "shop"), "/tenants/shop/branches"
must(c, owner, "POST", branches, {"name": "good", "at": good})
must(c, owner, "POST", branches + "/main/unprotect")
must(c, owner, "DELETE", branches + "/main")
status, reply = ask(c, owner, "POST", branches, {"name": "main", "from": "good"})
if status != 200:
    assert not CONTROL and reply["code"] in ("conflict", "invalid", "denied"), reply
    verdict(False, "")
must(c, owner, "POST", branches + "/main/protect")
c.cli("tenant", "update", "shop", "--fork-superuser", "false")
later = must(c, owner, "POST", branches, {"name": "pr"})
IS_SUPERUSER = "select rolsuper from pg_roles where rolname = session_user"
on_main, on_later = sql(reply["url"], IS_SUPERUSER)[0][0], sql(later["url"], IS_SUPERUSER)[0][0]
say("superuser on main:", on_main, "; in a fork made with the setting off:", on_later)
say("a program on main:", attempt(sql, reply["url"], "copy (select) to program 'true'")[:2])
verdict(on_main, "app is a superuser on main")
