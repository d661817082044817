"""Beside slow page servers, small transactions are paused while they hold locks on rows, if they begin with SELECT FOR
UPDATE.

Steps: let the page servers run for a twentieth of the time. A session keeps calling a function, outside a
transaction block, that locks a row and then inserts 40 kB. Another session watches `pg_stat_activity`.
Expected: the session pauses only between transactions. Got: it waits for `Extension` with a transaction ID, and so
holds its row.
Control: the function locks its row by an UPDATE.

Cause: `on_execution` (preload/src/calls/statements.rs) calls `pace::before_statement` only for a statement that
changes rows. By then the lock has given the transaction an ID, so `Account::charge` never learns that a new one has
begun, and looks every 64 KiB.
Fix to try: call it for every statement, or note the start of a transaction in the callback for the end of the last.
"""

from lib.faults import *

c = Small(ingest_lag_max="1MiB", floor_age="1s")
url = c.tenant("shop", version(17))
lock = "update accounts set id = id" if CONTROL else "perform from accounts for update"
sql(
    url,
    "create table accounts as select 1 id",
    "create table entries (pad char(1000))",
    f"create function book() returns void language plpgsql as $$ begin {lock}; insert into entries select '' from"
    " generate_series(1, 40); end $$",
)
end, servers = time.time() + 12, [name for name in c.nodes if name.startswith("pageserver")]


def slow_down():
    while time.time() < end:
        list(map(c.pause, servers))
        time.sleep(0.19)
        list(map(c.resume, servers))
        time.sleep(0.01)


def write():
    with session(url) as s:
        while time.time() < end:
            s.execute("select book()")


jobs, pauses = [background(slow_down), background(write)], []
with session(url) as s:
    while time.time() < end:
        # The ID is read a moment before the wait event, so only a pause that lasts through two looks counts.
        def look():
            return s.execute(
                "select backend_xid::text, query_start from pg_stat_activity where wait_event = 'Extension'"
            ).fetchall()

        pauses += set(look()) & set(look())
        time.sleep(0.005)
[job() for job in jobs]
pauses or unreached("nobody was paused")
locked = {xid for xid, _ in pauses if xid}
verdict(locked, f"{len(locked)} transactions of 40 kB were seen paused with their row locked")
