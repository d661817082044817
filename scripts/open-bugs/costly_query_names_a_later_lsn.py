"""In a query that Postgres compiles, a read-only URL names a later LSN than it shows.

Steps: on Debian's Postgres 15, which has the JIT compiler, with default settings: take a read-only URL at the head,
and commit three more rows. Through that URL, select `pg_last_wal_replay_lsn()` beside a count that costs over
`jit_above_cost`. Fork at that LSN.
Expected: the URL's own LSN, and a fork with the rows that the URL shows.
Got: an LSN 120 bytes later, and a fork that has a later row.
Control: the count is cheap, so nothing is compiled.

Cause: `builtins::replace` (preload/src/postgres/builtins.rs) patches `fmgr_builtins`. Compiled expressions do not
use that table: `fmgr_symbol` gives them the C name in `pg_proc.prosrc`, which is the original.
Fix to try: have `needs_fmgr_hook` say yes for each OID that the library replaces. `fmgr_symbol` then names
`fmgr_security_definer`, which calls what the table has. Uncompiled calls of a built-in function never ask that
hook.
"""

from lib.faults import *

BESIDE = f", count(*) from generate_series(1, {3 if CONTROL else 3000}) a, generate_series(1, 3000) b"
c = Small()
url = c.tenant("shop", 15)
one(url, "select pg_jit_available()") or unreached("this Postgres has no JIT compiler")
sql(url, "create table t (i int)", "insert into t values (1)")
with session(url) as writer:
    writer.execute("insert into t values (2)")
    shown = c.lsn("shop/main")
    for later in (3, 4, 5):
        writer.execute(f"insert into t values ({later})")
reader = c.url("shop/main", at=shown)
named = one(reader, "select pg_last_wal_replay_lsn()::text" + BESIDE)
rows = one(reader, "select count(*) from t"), one(c.fork("shop/copy", at=named), "select count(*) from t")
verdict(
    named != shown or rows[0] != rows[1],
    f"the URL at {shown} names {named}; it has {rows[0]} rows, and a fork there {rows[1]}",
)
