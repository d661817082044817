"""A role whose name has a dot, such as `ann.lee`, cannot log in to a read-only URL in any way.

Steps: take `silt url --at LSN`, and log in as `ann.lee` with its password: with `ann.lee.shop.main~LSN` as the
user, and with `-c silt.branch=shop/main~LSN` in `options`. Control: the role is `ann_lee`.
Expected: one of them works. Got: "password authentication failed" for both.
Cause: crates/gateway/src/addressing.rs:14 sets `at: None` for `options` and for the server name, so `main~LSN` is
taken for a branch's name.
"""

import sys
from lib.cluster import *

role = "ann_lee" if sys.argv[1:] == ["control"] else "ann.lee"
c = Cluster()
main = c.tenant("shop")
sql(main, f'create role "{role}" login')


def log_in(url, **how):
    psycopg.connect(url, **how).close()


log_in(main, user=role, options="-c silt.branch=shop/main")
past = c.url("shop/main", c.lsn("shop/main"))
log_in(past)
place = urllib.parse.urlsplit(past).username.removeprefix("app.")
outcomes = [
    attempt(log_in, past, user=f"{role}.{place}"),
    attempt(log_in, past, user=role, options="-c silt.branch=" + place.replace(".", "/")),
]
[say(outcome) for outcome in outcomes]
verdict(not any(ok for ok, _, _ in outcomes), "the role has no way in")
