"""An import of a base backup whose table was cut short succeeds, without those rows.

Steps: take a base backup, cut one table's file at a page's end, and import it. Its `backup_manifest` has the true
length.
Expected: a refusal, as from `pg_verifybackup`. Got: success, with 48,000 of 100,000 rows.
Cause: crates/postgres/src/image/source.rs:125 does not look at the manifest. `control` leaves the file whole.
"""

import os
import sys
from lib.cluster import *

top = tempfile.mkdtemp(prefix="source-")
atexit.register(shutil.rmtree, top, True)
shutil.chown(top, "postgres")
os.chmod(top, 0o755)


def pg(program, *words):
    return subprocess.run(
        [f"/usr/lib/postgresql/15/bin/{program}", *words],
        user="postgres",
        cwd=top,
        capture_output=True,
        text=True,
        check=True,
    ).stdout.strip()


pg("initdb", "-N", "-D", "data", "--locale=C.UTF-8")
pg("pg_ctl", "start", "-w", "-D", "data", "-l", "log", "-o", f"-c listen_addresses= -k {top}")
try:
    pg(
        "psql",
        "-Xh",
        top,
        "-c",
        "create table t as select g, md5(g::text) from generate_series(1, 100000) g",
        "-c",
        "checkpoint",
    )
    file = pg("psql", "-XAth", top, "-c", "select pg_relation_filepath('t')")
    pg("pg_basebackup", "-h", top, "-D", "backup", "-c", "fast", "-N")
finally:
    pg("pg_ctl", "stop", "-D", "data")
control = "control" in sys.argv
if not control:
    os.truncate(f"{top}/backup/{file}", 8192 * 400)
c = Cluster("--pageservers", 1)
imported, said, _ = attempt(c.cli, "tenant", "import", "shop", "--from", top + "/backup", "--database", "postgres")
say(said)
assert imported or not control and file in said, "refused, but not for that file"
verdict(
    imported and sql(c.url("shop/main"), "select count(*) from t") != [(100000,)],
    "the import succeeded without some rows",
)
