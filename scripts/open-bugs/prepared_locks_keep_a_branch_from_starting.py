"""After a PREPARE with very many locks, a branch never starts again.

Steps: on Postgres 15, as `app`, prepare a transaction that holds almost as many locks as Postgres grants (about
22,300). PREPARE succeeds, and new sessions work. Stop the compute cleanly.
Expected: the branch starts, or else PREPARE was refused.
Got: every start fails with "out of shared memory", also that of a fork. So nobody can end the transaction. An
export of the branch does start on stock Postgres.
Cause: beyond its nominal 12,800 locks, Postgres uses spare shared memory, and a start does not always get as many
locks out of that as the running server did. An import refuses more than 12,800 for that reason
(crates/postgres/src/image/locks.rs:17). A compute's own PREPARE is checked only for its bytes
(crates/preload/src/calls/transactions.rs:53). The band is narrow: the last 40 to 100 locks on 15. It showed once
each on 17 and 18, and not on 16.
`control` holds 12,000 locks.
"""

import os
import sys
from lib.cluster import *

c = Cluster()
c.cli("tenant", "create", "t", "--postgres", os.environ.get("PG", 15))


def take(locks):
    return f"select count(pg_advisory_xact_lock(i)) from generate_series(1, {locks}) i"


def bricks(name, fewer):
    url, most, too_many = c.fork("t/" + name), 12000, 60000
    while too_many - most > 1 and "control" not in sys.argv:
        middle = (most + too_many) // 2
        most, too_many = (middle, too_many) if attempt(sql, url, take(middle))[0] else (most, middle)
    ok, error, _ = attempt(sql, url, f"begin; {take(most - fewer)}; prepare transaction 'x'")
    say(f"PREPARE with {most - fewer} locks:", "ok" if ok else error)
    if sql(url, "select count(*) from pg_prepared_xacts") != [(int(ok),)]:
        sys.exit(2)
    c.cli("compute", "stop", "t/" + name)
    starts = [
        attempt(sql, it, "select count(*) from pg_prepared_xacts") for it in (url, url, c.fork(f"t/{name}-fork", name))
    ]
    say("two starts, and a fork's:", [it[1] for it in starts])
    return not any(it[0] for it in starts)


verdict(any([bricks(f"b{fewer}", fewer) for fewer in (10, 25)]), "the branch and its fork do not start any more")
