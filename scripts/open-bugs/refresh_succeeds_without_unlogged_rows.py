"""A refresh whose compute host dies at the end reports success, and replaces `main` by a copy with empty unlogged
tables.

Steps: a source with an unlogged table of 200,000 rows. Import it over SQL, then refresh. When the load's sessions
have ended and its Postgres is shutting down, kill the compute host and start it again.
Expected: the refresh fails and `main` keeps its rows, as after a kill a moment earlier. Or it succeeds with all
rows.
Got: exit code 0, "Imported shop/main", no warning, and the table in `main` has 0 rows.
Cause: crates/silt/src/commands/import/logical.rs:118 takes a successful stop for a clean one. But
crates/controller/src/computes.rs:123-136 reports a loss only if the host says so. A host that is down, or that has
restarted and knows the compute no more, counts as success. `silt compute stop` is silent in the same way. The
window is the whole saving of the unlogged tables, so it grows with them.
Control: no kill.
"""

from lib.copies import *

ROWS = 200_000
source, c = Stock(17), Cluster()
owner, reader = source.shop()
sql(owner, f"CREATE UNLOGGED TABLE carts AS SELECT n, repeat('x', 500) FROM generate_series(1, {ROWS}) n")


def count():
    return sql(c.url("shop/main"), "SELECT count(*) FROM carts")[0][0]


code, printed = silt(c, "tenant", "import", "shop", "--from", reader)
if code or count() != ROWS:
    unreached("the first import: " + printed)

refresh = subprocess.Popen(
    [SILT, "tenant", "import", "shop", "--from", reader, "--refresh", "--unmasked"],
    env=c.env,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
atexit.register(refresh.kill)
if not any(line.startswith("Copying") for line in refresh.stdout):
    unreached("the refresh copied nothing")
if not CONTROL:
    loading = [it["name"] for it in c.api("GET", "/tenants/shop/branches")["items"] if it["name"] != "main"]
    compute = c.api("GET", c.b("shop/" + loading[-1]) + "/compute")

    def has_sessions():
        return (
            " app " in subprocess.run(
                ["ps", "-o", "args=", "--ppid", str(compute["pid"])], capture_output=True, text=True
            ).stdout
        )

    while not has_sessions() and refresh.poll() is None:
        time.sleep(0.01)
    while has_sessions():
        time.sleep(0.01)
    time.sleep(0.03)
    if refresh.poll() is not None:
        unreached("the refresh ended before the kill")
    os.kill(c.pid(compute["host"]), signal.SIGKILL)
    say("killed", compute["host"])
    time.sleep(1)
    c.start(compute["host"])
say(refresh.communicate(timeout=200)[0].strip())
rows = count()
say(f"exit code {refresh.returncode}; main has {rows} of {ROWS} rows")
if CONTROL and refresh.returncode:
    unreached("the refresh failed")
verdict(rows != ROWS, "main was replaced by a copy that lacks the unlogged rows")
