"""Another tenant's first connection has a fork killed on a full host, and its unlogged rows are gone.

Steps: a host takes two computes. Tenant `a` has a session on `main`, and one on a fork with 1,000 unlogged rows. A
statement there computes for about 15 s without looking for signals. Tenant `b` connects. No node fails.
Expected: the fork keeps its rows. `b` may be told to retry. At least the fork's client is told of the loss.
Got: the fork is killed before it has saved them. Its session ends with a message that names no loss, and the table
is empty.
Cause: a displaced compute gets `DISPLACED_STOP_TIMEOUT`, 1.5 s (crates/compute/src/host/admission.rs:32, :292).
Control: the host takes three computes, and the fork is stopped with `silt compute stop`.
"""

from lib.faults import *

ROWS = 1000
c = Small("--pageservers", 1, computes_max=3 if CONTROL else 2)
other = c.tenant("b")
c.cli("compute", "stop", "b/main")
main = session(c.tenant("a"))
url = c.fork("a/fork")
fork = session(url)
told = []
fork.add_notice_handler(lambda it: told.append(f"{it.message_primary} {it.message_detail} {it.message_hint}"))
fork.execute(f"CREATE UNLOGGED TABLE staging AS SELECT generate_series(1, {ROWS}) n")
background(session(url).execute, deaf_statement(url, 15))
postmaster = c.compute("a/fork")["pid"]
say("tenant b:", attempt(sql, other, "SELECT 1")[1:])
ok, result, _ = attempt(fork.execute, "SELECT 1")
if ok:
    fork.close()
    c.cli("compute", "stop", "a/fork", check=False)
else:
    told.append(result)
    say("the fork's session:", *told)
until(lambda: not title(postmaster), 120)
main.close()
c.cli("compute", "stop", "b/main", check=False)
rows = (until(lambda: sql(url, "SELECT count(*) FROM staging"), 90) or unreached("the fork does not start"))[0][0]
say("unlogged rows:", rows)
verdict(
    rows != ROWS and "unlogged" not in str(told), f"{rows} of {ROWS} unlogged rows are left, and no client was told"
)
