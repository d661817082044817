"""After a controller's clock was ahead for a few seconds, forks never expire and deleted data is never purged.

Steps: make a fork with a time to live, and delete a branch and a tenant. Run the controller for 8 s with its clock
a day ahead, and then with the right one. Wait until 75 s after the deadlines. `control` leaves out the clock that
is ahead. The cause is a sweep that runs every ten minutes. To save that wait, the controller's clocks are moved on
to it. With `slow`, nothing is moved on, and the script takes 14 minutes.
Expected: all three go, at most a minute late.
Got: all three stay, with deadlines in the past, and no task is left that would remove them.
Cause: under the wrong clock each task falls due, fails as busy, and is put off to a time by that clock
(crates/controller/src/background/queue.rs:80). The sweep moves it to now (queue.rs:66). Its deadline has not come
yet, which counts as success (branches/delete.rs:112, branches/undelete.rs:113, tenants/deletion.rs:189), so the
only task is deleted.
"""

from lib.branches import *

SLOW = "slow" in sys.argv
LIFE = 720 if SLOW else 60
c = Small()
fake = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1"}


def restart(**clock):
    c.kill("controller-1")
    plain = c.env
    c.env = {**plain, **(clock and fake), **clock}
    try:
        c.cli("node", "start", "controller-1")
    finally:
        c.env = plain
    until(lambda: c.ask("GET", "/tenants/t")[0] == 200) or unreached("the controller does not serve")
    c.refresh()


for t in ("t", "gone"):
    c.tenant(t)
    c.cli("tenant", "update", t, "--undelete-window", f"{LIFE}s")
began = time.time()
c.fork("t/pr", ttl_seconds=LIFE)
c.fork("t/old")
c.do("t/old", "protect")
c.do("t/old", "unprotect")
c.delete("t/old")
c.cli("tenant", "delete", "gone")


def left():
    def names(path):
        return [it["name"] for it in c.api("GET", path)["items"] if it["name"] != "main"]

    return names("/tenants/t/branches") + names("/tenants/t/deleted-branches") + names("/deleted-tenants")


if not CONTROL:
    restart(FAKETIME="+1d", FAKETIME_DONT_FAKE_MONOTONIC="1")
    time.sleep(8)
if SLOW:
    restart()
else:
    offset = c.dir + "/offset"

    def move(to):
        open(offset + ".new", "w").write(to)
        os.replace(offset + ".new", offset)

    move("-600")
    restart(FAKETIME_TIMESTAMP_FILE=offset, FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="0")
    move("+0")
    time.sleep(8)
    if time.time() - began > LIFE - 5:
        unreached("the sweep came too late")
assert left() == ["pr", "old", "gone"], left()
# The clock that was set back above delays the deadlines by what has passed so far.
until(lambda: not left(), LIFE + 75 - (time.time() - began if SLOW else 0), 2)
say(f"after {time.time() - began:.0f} s, with deadlines at {LIFE} s, these are left:", left())
verdict(left(), f"{left()} outlive their deadlines")
