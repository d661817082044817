"""Each run that ends makes a controller read the catalog once for every tenant that is awake on its host.

So etcd's load is the product of runs and awake tenants.

Steps: wake 60 tenants, and leave them idle. Count the catalog's reads without runs, and beside three runs a second
of another tenant. Stop the 60, and count again. Control: they are stopped for both counts.

Expected: an idle tenant costs under one read a second, however many runs there are.
Got: it costs one a second without runs, and two or three beside them. On separate machines 980 awake tenants took
2,200 reads a second beside 6,000 runs an hour, and 4,000 to 6,000 in a burst. With 1,500, and clients that retried,
etcd's term rose by eleven, and almost no run succeeded for three and a half minutes.

Cause: `report_forever` in compute/src/host/report.rs sends the whole list whenever a compute ends, up to ten times
a second. `hear_report` in controller/src/computes.rs then reads all of that host's leases, and `advice_by_tenant`
the owners of each tenant, all at once. Acceptors add to it: `report_logs` in acceptor/src/background/reports.rs
names every timeline with WAL older than three minutes once a second, in batches of 1,000, and `Uploader::advise`
reads two rows for each from two members. Nothing bounds these reads or lets forks go first.

Fix to try: report endings by themselves; answer routes from `Roster::owners_of` unless an owner is down; ask about
an old timeline only when its upload can begin; and give background reads a small share of the calls to etcd.
"""

import urllib.request

from lib.faults import *

TENANTS, RUNS, SECONDS = 60, 36, 12
c = Small("--pageservers", 1)
token = open(c.dir + "/secrets/monitor.token").read().strip()


def reads():
    ask = urllib.request.Request(
        c.nodes["controller-1"]["monitor_url"] + "/metrics", None, {"Authorization": "Bearer " + token}
    )
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(ask).read().decode()
    return float(re.search(r"^silt_controller_catalog_reads_total (\S+)", page, re.M)[1])


def reads_a_second():
    """Without runs, and beside them."""
    rates = []
    for runs in (0, RUNS):
        time.sleep(2)
        before, started = reads(), []
        for _ in range(runs):
            started.append(background(c.cli, "run", "shop/main", "--", "psql", "-Xc", "select 1"))
            time.sleep(SECONDS / runs)
        time.sleep(0 if runs else SECONDS)
        rates.append((reads() - before) / SECONDS)
        all(wait()[0] for wait in started) or unreached("a run failed")
    say(
        f"{c.refresh()['compute-1']['load']['computes']} computes: {rates[0]:.0f} reads a second, and {rates[1]:.0f}"
        " beside runs"
    )
    return rates


def stop_all():
    each(lambda number: c.do(f"other{number}/main", "compute/stop"), range(TENANTS))


c.tenant("shop")
for number in range(TENANTS):
    one(c.tenant(f"other{number}"), "select 1")
if CONTROL:
    stop_all()
awake = reads_a_second()
stop_all()
quiet, busy = ((one_rate - other) / TENANTS for one_rate, other in zip(awake, reads_a_second()))
verdict(
    busy > 1,
    f"an idle tenant costs {quiet:.1f} reads a second, and {busy:.1f} beside {RUNS / SECONDS:.0f} runs a second",
)
