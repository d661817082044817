"""The space of a purged branch stays in use for the whole history window, if a restore made it.

Steps: load 60 MiB into main by mistake, restore main to before that, and purge the branch that keeps the old state.
Then set a storage limit of 40 MiB, which is far above all that main holds or can go back to. `control` loads into a
fork that has a child from before the load, and purges that fork.
Expected: the 60 MiB are freed, since no branch, time or LSN reaches them, and main stays open.
Got: nothing is freed, not even by `silt branch cleanup`. It lasts for the window, seven days. The bytes count as
production's, so main takes no connection, and the refusal says "Delete branches" though there is none to delete.
Cause: the keeper is an empty fork at the end of the old timeline (crates/controller/src/branches/change.rs:317). A
purge drops the history of only that fork (branches/undelete.rs:157, change.rs:342). The old timeline has one
horizon, which follows the window (background/cleanup.rs:104), and nothing drops what lies beyond its last pin.
"""

from lib.branches import *

c = Small(cleanup_period="1s")
url = c.tenant("t")


def stored():
    return c.api("GET", "/tenants/t/storage")["bytes"] >> 20


sql(url, "create table small as select 1 as n")
before = c.lsn("t/main")
if CONTROL:
    url = c.fork("t/old")
    sql(url, "insert into small values (2)")
    c.fork("t/child", "old")
sql(
    url,
    "create table big (v bytea)",
    "alter table big alter v set storage external",
    "insert into big select (select string_agg(sha256((i * 64 + j)::text::bytea), '') from generate_series(1, 56) j)"
    " from generate_series(1, 35000) i",
)
name = "t/old" if CONTROL else "t/main"
c.do(name, "compute/stop")
c.do(name, "upload")
if not CONTROL:
    c.cli("branch", "restore", "t/main", "--at", before, "--keep-as", "old")
full = stored()
say("stored before the purge:", full, "MiB")
if full < 50:
    unreached("the load is too small")
c.cli("branch", "delete", "t/old", "--purge")
assert c.api("GET", "/tenants/t/deleted-branches")["items"] == []


def is_freed():
    for branch in c.api("GET", "/tenants/t/branches")["items"]:
        c.do("t/" + branch["name"], "cleanup")
    return stored() < full / 2


freed = until(is_freed, 75, 5)
say("stored after the purge:", stored(), "MiB")
c.cli("tenant", "update", "t", "--storage-max", "40MiB")
time.sleep(5)
ok, answer, _ = attempt(sql, c.url("t/main"), "select n from small")
say("main:", answer)
verdict(not freed, f"{stored()} of {full} MiB stay after the purge" + ("" if ok else ", and main is stopped for them"))
