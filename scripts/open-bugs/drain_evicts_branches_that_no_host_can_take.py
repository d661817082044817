"""SIGTERM to the only host with a version of Postgres stops its branches at once, and none can wake until the drain is
over.

Steps:
1. Start two compute hosts. Only compute-1 has Postgres 17. With `control`, both have it.
2. Make a tenant on 17. One run holds a connection for 25 s. Another connects, pauses for 6 s, and connects again.
3. `silt upgrade wait`, then SIGTERM to compute-1. Connect to `main` each second while that host drains.
Expected: the wait refuses, or the host serves these branches until it stops.
Got: the wait succeeds. `main` is stopped at once, and refuses every connection for as long as the long run holds
the drain, which can be 30 minutes. The other run fails. The error says to install Postgres 17, which the running
host has.
Cause: any host that takes work counts as a successor (crates/controller/src/cluster/drain.rs:18), so the host stops
its computes. `fittest` (crates/controller/src/cluster/hosts.rs:103) falls back to a leaving host only before it has
filtered by version.
"""

from lib.operators import *

FIFTEEN, SEVENTEEN = "/usr/lib/postgresql/15/bin", "/opt/silt/postgres/17/bin"
c = Small("--compute-hosts", 2, "--gateways", 2, "--pageservers", 1)
c.cli("node", "stop", "compute-2")
c.cli("tenant", "create", "t", "--postgres", 17)
main = c.url("t/main")
sql(main, "create table t as select 1 as n")
runs = [
    subprocess.Popen(
        [SILT, "run", "t/main", "--", "sh", "-ec", script],
        env=c.env,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    for script in (
        'psql -c "select pg_sleep(25)"',
        f'psql -c "table t"; until [ -e {c.dir}/go ]; do sleep 1; done; sleep 6; psql -c "table t"',
    )
]
atexit.register(lambda: [run.kill() for run in runs])
time.sleep(4)
c.env["SILT_POSTGRES_BIN"] = FIFTEEN + (":" + SEVENTEEN if CONTROL else "")
c.start("compute-2")
del c.env["SILT_POSTGRES_BIN"]
wait = c.run("upgrade", "wait", "--timeout", "10s")
say((wait.stdout + wait.stderr).strip())
if wait.returncode:
    verdict(False, "") if "17" in wait.stderr else unreached("the wait fails for another reason")
if any(run.poll() is not None for run in runs):
    unreached("a run has ended early")
os.kill(c.pid("compute-1"), signal.SIGTERM)
open(c.dir + "/go", "w").close()
time.sleep(2)
outcomes = []
while runs[0].poll() is None:
    outcomes.append(attempt(sql, main, "table t", timeout=8))
    time.sleep(1)
refusals = [error for ok, error, _ in outcomes if not ok and "PostgreSQL 17" in error]
output = runs[1].communicate(timeout=60)[0]
say("the run with a pause: exit", runs[1].returncode, output.strip()[-250:] if runs[1].returncode else "")
if len(outcomes) < 3:
    unreached("the drain was too short")
verdict(
    len(refusals) > 2,
    f"while compute-1 drained, `main` refused {len(refusals)} of {len(outcomes)} connections: "
    + "".join(refusals[-1:])[:220],
)
