"""A forks-only token stops `main` at the storage limit, by forks that it never even opens.

Steps: `main` holds 10 MiB, under a limit of 64 MiB. Again and again it rewrites its rows, and CI forks it and
leaves the fork. To save time the history window is zero, and cleanups are asked for. With the default window, the
same takes forks that outlive it, as those of the Action do.
Expected: once the old states fill the limit, forks are refused, and `main` goes on.
Got: after seven forks "no branch may write", and `main` takes no connection.
Control: no forks. `main` stays at 10 MiB through all rounds.
Cause: crates/controller/src/background/storage_limit.rs:86 counts every object of `main`'s timeline as production,
also those that only forks' pins keep.
"""

from lib.access import *

c = Cluster()
main = c.tenant("shop", history_seconds=0)
sql(main, "create table prices (noise text)")
c.cli("tenant", "update", "shop", "--storage-max", "64MiB")
ci = token(c, "shop", "--forks-only")
LOAD = """insert into prices select string_agg(md5(random()::text), '')
          from generate_series(1, 10000) r, generate_series(1, 30) group by r"""
for round in range(12):
    ok, why, _ = attempt(sql, main, "delete from prices", "vacuum prices", LOAD)
    if not ok:
        assert "storage limit" in why or "stopping" in why, why
        break
    c.cli("compute", "stop", "shop/main")
    status = None if CONTROL else ask(c, ci, "POST", "/tenants/shop/branches", {"name": f"pr-{round}"})[0]
    c.do("shop/main", "cleanup")
    time.sleep(2)
    say(f"round {round}: fork {status}, {c.api('GET', '/tenants/shop/storage')['bytes'] >> 20} MiB stored")
ok, why, _ = attempt(sql, main, "insert into prices values ('')")
assert ok or "storage limit" in why, why
say("main:", "commits" if ok else why)
verdict(not ok, "forks' old states stopped main")
