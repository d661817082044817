"""Pull requests' forks make `main` stop at the storage limit, though it is far below it.

Steps: a tenant has a limit of 48 MiB. CI forks `pr` with a forks-only token. The owner forks `demo` from `pr`, and
protects it. Only then does `pr` load rows. Neither `main` nor `demo` can read any of them.
Expected: `pr` is stopped, and `main` goes on.
Got: "no branch may write". The session on `main` is ended, and new ones are refused. `main` and `demo` hold next to
nothing.
Control: `demo` is forked from `main`.
Cause: crates/controller/src/background/storage_limit.rs:105 takes every ancestor of a protected branch for
production, and :86 counts all objects of such a timeline, also those from after the fork.
"""

from lib.access import *

c = Cluster()
main = c.tenant("shop")
sql(main, "create table orders (id int)")
c.cli("tenant", "update", "shop", "--storage-max", "48MiB")
ci = token(c, "shop", "--forks-only")
pr = must(c, ci, "POST", "/tenants/shop/branches", {"name": "pr"})["url"]
sql(pr, "create table load (noise text)")
c.fork("shop/demo", "main" if CONTROL else "pr")
c.do("shop/demo", "protect")
session = psycopg.connect(main, autocommit=True)

LOAD = """insert into load select string_agg(md5(random()::text), '')
          from generate_series(1, 10000) r, generate_series(1, 30) group by r"""
for _ in range(40):
    ok, why, _ = attempt(sql, pr, LOAD)
    if not ok and "storage limit" in why:
        break
    # This only hurries what page servers do by themselves.
    c.do("shop/pr", "upload")
    time.sleep(1)
else:
    raise RuntimeError("the limit was never reached")
say("pr:", why)
time.sleep(3)
say("KiB stored:", {b: du(h) if os.path.exists(h := c.home("shop/" + b)) else 0 for b in ("main", "demo", "pr")})
old = attempt(session.execute, "insert into orders values (1)")
new = attempt(sql, main, "insert into orders values (2)")
say("main, open session:", old[:2] if not old[0] else "commits")
say("main, new session:", new[:2] if not new[0] else "commits")
verdict(not old[0] or not new[0], "what a pull request wrote stopped main")
