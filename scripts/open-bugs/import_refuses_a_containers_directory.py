"""The directory of a Postgres that crashed in a container cannot be imported: "Postgres is running there, as process
1".

Steps: run Postgres as the first process of its own PID namespace, as every container image does. Kill it. Import
the directory.
Expected: it is recovered and imported.
Got: a refusal that says to stop process 1. A snapshot of such a server's disk has the same postmaster.pid, and on a
read-only mount that file cannot be removed.
Cause: crates/postgres/src/image/source.rs:142-152 takes any process with the number in postmaster.pid for the
server.
Control: the same crash outside a namespace.
"""

from lib.copies import *

if os.getuid():
    unreached("a PID namespace needs root")
source, c = Stock(17), Cluster()
source.stop()
namespace = [] if CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
server = subprocess.Popen(
    [
        *namespace,
        "setpriv",
        f"--reuid={source.user.pw_uid}",
        f"--regid={source.user.pw_gid}",
        "--clear-groups",
        "--pdeathsig=keep",
        source.bin + "/postgres",
        "-D",
        source.data,
        "-p",
        str(source.port),
        "-k",
        source.dir,
        "-h",
        "127.0.0.1",
    ],
    cwd=source.dir,
    stderr=subprocess.DEVNULL,
)
atexit.register(lambda: shutil.rmtree(source.dir, ignore_errors=True))  # So nothing signals the number in that file.
atexit.register(server.kill)
for _ in range(100):
    if attempt(sql, source.url(), "CREATE TABLE orders AS SELECT 1 AS id")[0]:
        break
    time.sleep(0.2)
else:
    unreached("the source did not start")
server.kill()
server.wait()
time.sleep(3)
if attempt(sql, source.url(), "SELECT 1")[0]:
    unreached("the source still runs")

code, printed = silt(c, "tenant", "import", "shop", "--from", source.data, "--database", "postgres")
say(printed)
if code and "is running there" not in printed:
    unreached("it failed for another reason")
verdict(code or sql(c.url("shop/main"), "TABLE orders") != [(1,)], "a crashed directory is refused")
