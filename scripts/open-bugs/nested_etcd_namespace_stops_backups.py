"""A cluster whose etcd namespace is the beginning of another cluster's gets no snapshot, and calls sound members
damaged.

Steps:
1. Start a cluster in the default namespace `silt/`, and a second in `silt/staging/`. With `control`, in `staging/`.
2. Make a tenant in the first. Wait for a snapshot that has it.
3. If EARLIER_SILT names the program of 0.1, do the same with that, where both clusters work, and upgrade the first.
Expected: a snapshot is taken and the upgrade works; or the overlapping namespace is refused with a clear message.
Got: no snapshot is ever taken again. The controller logs "a member of etcd is damaged, and should be replaced" for
each of the three sound members, and the runbook says to replace such a one at once. After the upgrade the
controller never opens its catalog, while the acceptors have already converted their disks, so neither release can
serve.
Cause: the snapshot (crates/catalog/src/etcd/mod.rs:118) and the migration
(crates/controller/src/legacy/rows/mod.rs:74) read all keys that begin with the namespace. The neighbour's rows fail
the checksum, which covers the key: crates/catalog/src/etcd/member.rs:118.
"""

from lib.operators import *

urls, neighbour = etcd(), "staging/" if CONTROL else "silt/staging/"
problems = []
first = Small("--pageservers", 1, etcd=urls, catalog_snapshot_interval="1s")
ok, second, _ = attempt(Small, "--pageservers", 1, etcd=urls, etcd_namespace=neighbour)
if not ok:
    verdict(False, "") if "namespace" in second else unreached(second)
second.tenant("other")
second.cli("down")


def newest():
    return max([it["edition"] for it in json.loads(first.cli("catalog", "snapshots", "--json"))], default=0)


time.sleep(3)
before = newest()
sql(first.tenant("t"), "create table t as select 1")
if not until(lambda: newest() > before, 40):
    blamed = set(re.findall(r'should be replaced.*member="?([^"\s]+)', first.log("controller-1")))
    problems.append(f"no snapshot in 40 s at an interval of 1 s, and {len(blamed)} sound members are called damaged")
    say([line for line in first.log("controller-1").splitlines() if "snapshot" in line][-1:])
first.cli("down")

if earlier := os.environ.get("EARLIER_SILT"):
    old = Small("--pageservers", 1, program=earlier, etcd=urls, etcd_namespace="prod")
    other = Small("--pageservers", 1, program=earlier, etcd=urls, etcd_namespace="staging2" if CONTROL else "prod2")
    other.tenant("other")
    other.cli("down")
    url = old.tenant("t")
    sql(url, "create table t as select 1 as n")
    old.cli("down")
    old.program = SILT
    up = old.run("up", "--detach")
    say("upgrade:", (up.stdout + up.stderr).strip()[-400:])
    if not until(lambda: sql(url, "table t", timeout=5) == [(1,)], 20) and "namespace" not in up.stderr:
        old.cli("down")
        old.program = earlier
        back = old.run("up", "--detach")
        say("going back:", (back.stdout + back.stderr).strip()[-300:])
        problems.append(
            "in `prod` beside `prod2`, the upgraded cluster does not serve"
            + (", and the earlier release no longer starts" if back.returncode else "")
        )
verdict(bool(problems), "; ".join(problems))
