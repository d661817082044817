"""A token with `--from` cannot read or restore its own fork at a time before the fork's first commit.

Steps: the last WAL of `masked` is no commit, as after a vacuum or a clean stop. The token is made, and forks
`masked`. A second later the time is noted. Then the fork drops a table. The token asks for a read-only URL at that
time, for a restore to it, and for a fork of `masked` at it.
Expected: all three succeed. The time is later than both the token and the fork.
Got: 401, "this token cannot see what pr held before 0/...". So the first bad statement in a fork cannot be undone
by time, and an idle `masked` cannot be forked at any time at all.
Control: `masked` ends with a commit.
Cause: a time means the end of the last commit, which lies before the head if other records follow it.
crates/controller/src/rows/source.rs:52 compares that LSN with the fork's start, or the head at the token's making.
"""

from lib.access import *
from datetime import datetime, timezone

c = Cluster()
sql(c.tenant("shop"), "create table users as select generate_series(1, 1000) id")
masked = c.fork("shop/masked")
sql(masked, "update users set id = -id", "vacuum full analyze")
if not CONTROL:
    c.cli("compute", "stop", "shop/masked")
ci, branches = token(c, "shop", "--forks-only", "--from", "masked"), "/tenants/shop/branches"
url = must(c, ci, "POST", branches, {"name": "pr", "from": "masked"})["url"]
time.sleep(1)
then = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(1)
sql(url, "drop table users")
replies = {
    "read-only URL": ask(c, ci, "GET", f"{branches}/pr/url?at={then}"),
    "fork of masked": ask(c, ci, "POST", branches, {"name": "other", "from": "masked", "at": then}),
    "restore": ask(c, ci, "POST", branches + "/pr/restore", {"at": then}),
}
for what, (status, reply) in replies.items():
    say(what, status, reply.get("message", ""))
    assert status in (200, 401)
verdict(any(status == 401 for status, _ in replies.values()), "the token is refused a time that is its own")
