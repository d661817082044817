"""Beside other sessions' asynchronous commits, each notice and each wide row waits for a round of its own.

Steps: on Postgres 17, eight sessions keep committing under `synchronous_commit = off`. Another raises 2,000 notices,
and then selects 2,000 rows of 20 kB. It works for a moment before each.
Expected: the parts of one reply share their rounds. Got: a round for nearly each part.
Control: the parts are rows of 1 kB.

Cause: `Sessions::send` (preload/src/session/sending.rs) holds a part of a result only if it ends within a message.
Postgres sends at the end of each notice, and from release 17 on at the end of each row of over about 16 kB.
Fix to try: also hold bytes that end with a row, or with a notice below the level of a warning.
"""

import urllib.request

from lib.faults import *
from lib.wire import *

PARTS = 2000
WORK = "length(md5(repeat(g::text, 20000)))"
NOTICES = f"do $$ begin for g in 1..{PARTS} loop raise notice '%', {WORK}; end loop; end $$"
JOB = "do $$ begin loop insert into t values (1); commit; perform pg_sleep(0.001); end loop; end $$"


def rows(size):
    return f"select {WORK}, repeat('x', {size}) from generate_series(1, {PARTS}) g"


def rounds():
    ask = urllib.request.Request(c.nodes["compute-1"]["monitor_url"] + "/metrics")
    ask.add_header("Authorization", "Bearer " + open(c.dir + "/secrets/monitor.token").read().strip())
    text = urllib.request.urlopen(ask).read().decode()
    return sum(map(int, re.findall(r"^\w*compute_(?:writer|port)_rounds\w* (\d+)", text, re.MULTILINE)))


def rounds_for(statement):
    before = rounds()
    seconds = attempt(reader.execute, statement)[2]
    count = rounds() - before
    say(count, "rounds in", seconds, "s for", statement)
    return count or unreached("no round was counted")


c = Small("--pageservers", 1)
url = c.tenant("shop", 17)
reader = session(url)
reader.execute("create table t (i int)")
jobs = [Wire(url) for _ in range(8)]
for job in jobs:
    job.send(query("set synchronous_commit = off") + query(JOB))
until(lambda: one(url, "select count(*) > 100 from t")) or unreached("the jobs do not commit")
most = max(map(rounds_for, [rows(1000)] if CONTROL else [NOTICES, rows(20000)]))
verdict(most > PARTS / 4, f"a reply of {PARTS} parts waited for {most} rounds")
