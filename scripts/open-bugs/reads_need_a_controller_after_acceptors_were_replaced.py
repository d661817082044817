"""A running compute's page reads fail without a controller, if its acceptors were replaced since it started.

Steps: main runs. Its three acceptors are drained to three others, and stopped. It loads a table that is larger than
its scratch target. The controller dies, and the page servers are restarted. The session reads the table. `control`
drains the acceptors too, but leaves them running.
Expected: the rows, since the compute goes on committing to the new acceptors. Got: "Input/output error" after the
read timeout.
Cause: a page server learns a timeline's members from the compute's credentials
(crates/pageserver/src/open_timelines.rs:198), from a controller (ingest/follower.rs:143), or from a member that it
knows already. The credentials name those of the compute's start for its whole life, since a renewal signs the same
lineage (crates/controller/src/service.rs:123). The writer knows the new members, and object storage has them
(`later_members_prefix`), but the page server asks neither.
"""

import sys
from lib.cluster import *

OLD, NEW = ([f"acceptor-{n}" for n in group] for group in ((1, 2, 3), (4, 5, 6)))
c = Cluster(
    "--acceptors",
    6,
    spare_computes=1,
    shared_buffers="16MiB",
    scratch_target="16MiB",
    page_cache="0",
    read_timeout="20s",
)
for name in NEW:
    c.cli("node", "drain", name)
session = psycopg.connect(c.tenant("t"), autocommit=True)
session.execute("create table t(n int, x text)")
for name in NEW:
    c.cli("node", "resume", name)
time.sleep(1)
for name in OLD:
    c.cli("node", "drain", name)
time.sleep(5)
if "control" not in sys.argv:
    for name in OLD:
        c.cli("node", "stop", name)
session.execute("insert into t select g, repeat('x', 500) from generate_series(1, 120000) g")
assert session.execute("select count(*) from t").fetchone() == (120000,)
time.sleep(3)
c.kill("controller-1", "pageserver-1", "pageserver-2")
for name in ("pageserver-1", "pageserver-2"):
    c.cli("node", "start", name)


def count():
    return session.execute("select count(*) from t").fetchone()[0]


ok, answer, seconds = attempt(count)
say(f"without a controller, after {seconds} s:", answer)
c.start("controller-1")
time.sleep(3)
say("with one:", attempt(count)[1])
verdict(answer != 120000, "a running compute cannot read its pages without a controller")
