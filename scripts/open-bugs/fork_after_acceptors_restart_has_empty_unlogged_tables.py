"""Just after its acceptors restart, a fork of an awake branch has empty unlogged tables, and nothing says so.

Steps: main has 1,000 unlogged rows and no session. Its acceptors are killed and started again. The controller
reaches them 2.5 s sooner than the compute host does, which the compute outlives. A client forks main meanwhile.
Expected: 1,000 rows in the fork, or at least the table's name in `empty_unlogged_tables`.
Got: no rows and no warning, while main still has all 1,000.
Control: the host is cut off for as long, and the acceptors do not restart.

Cause: a fork of the head learns of changed unlogged rows only from the acceptors' memory. One that has not heard
the writer since its start says `WriterNews::UNKNOWN`, which `end_as` in log-client/src/head.rs counts as no change.
`History::resolve` in controller/src/history/mod.rs then overwrites the timeline's own `has_changed_unlogged` with
that.
Fix to try: unless a quorum remembers the writer (`is_silence_witnessed`), keep the row's mark, and ask the writer's
host.
"""

from lib.faults import *

own_network()
c = Small()
host, acceptors = (
    next(name for name in c.nodes if name.startswith("compute")),
    [name for name in c.nodes if name.startswith("acceptor")],
)
links = Links(c, host)
url = until(lambda: c.tenant("t"))
until(lambda: sql(url, "create unlogged table if not exists u (n int)", "select 1"))
for n in range(4):
    sql(url, "truncate u", "insert into u select generate_series(1, 1000)")
    time.sleep(1)
    links.cut(*[(host, name) for name in acceptors])
    if not CONTROL:
        each(c.kill, acceptors)
        each(lambda name: c.cli("node", "start", name), acceptors)
    mend = threading.Timer(2.5, links.mend)
    mend.start()
    fork = until(lambda: c.api("POST", "/tenants/t/branches", {"name": f"f{n}"}, key=f"f{n}"), 30, 0.05)
    mend.join()
    c.refresh()
    if not fork:
        unreached("no fork")
    found, kept = (one(it, "select count(*) from u") for it in (fork["url"], url))
    say(f"the fork has {found} rows and names {fork.get('empty_unlogged_tables')}; main has {kept}")
    if kept == 1000:
        verdict(
            found != 1000 and not fork.get("lost_unlogged_rows"),
            "the fork lacks its parent's unlogged rows, with no warning",
        )
unreached("main never outlived the fault")
