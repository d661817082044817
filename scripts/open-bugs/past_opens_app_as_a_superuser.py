"""If `app` was a superuser for a moment, ordinary and read-only URLs of that moment open a superuser.

Steps: `--fork-superuser` is off. An operator makes `app` a superuser on `main` for one migration, and takes that
back. A forks-only token forks `main` at an LSN in between, and gets a read-only URL of the fork too.
Expected: '"app" is a superuser: use `silt url --admin`', as any other role gets.
Got: both logins are a superuser's, and can run programs. The fork is not marked as having one.
Control: the same with the role `migrator`, whose logins are refused.
Cause: crates/gateway/src/session.rs:61 leaves `app` out of the check in crates/compute/src/host/attach.rs:109.
"""

from lib.access import *

ROLE = "migrator" if CONTROL else "app"
c = Cluster()
sql(c.tenant("shop"), "create role migrator login")
admin = c.cli("url", "shop/main", "--admin")
sql(admin, f"alter role {ROLE} superuser")
then = c.lsn("shop/main")
sql(admin, f"alter role {ROLE} nosuperuser")
ci, branches = token(c, "shop", "--forks-only"), "/tenants/shop/branches"
urls = {
    "fork": must(c, ci, "POST", branches, {"name": "pr", "at": then})["url"],
    "read-only": must(c, ci, "GET", f"{branches}/pr/url?at={then}")["url"],
}
opened = []
for kind, url in urls.items():
    url = url.replace("//app.", f"//{ROLE}.")
    ok, got, _ = attempt(sql, url, "show is_superuser")
    assert ok or "superuser" in got, got
    say(kind, got)
    if got == [("on",)]:
        opened.append(kind)
        say("  a program:", attempt(sql, url, "copy (select) to program 'true'")[0])
verdict(opened, "a forks-only token has a superuser that no setting allows")
