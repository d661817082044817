"""A controller that gets a burst of forks confirms no change for 10 s and more, while another controller gets a few.
Its requests, of every tenant, then fail with "object storage does not answer", although nothing is wrong with any
node or store.

Steps: two controllers share etcd, which takes 10 ms to answer either, as across zones. 150 clients of one tenant
fork through the first, and 20 of another tenant through the second. The command line spreads tenants over
controllers in just that way. A third tenant forks once a second through the first.

Expected: all forks succeed, as they do when one controller gets them all. Got: all requests of the first controller
stand still for 10 s, and then fail as `unavailable`. The third tenant's do too.

Cause: `raise` in controller/src/rollback/guard/raising.rs is an optimistic transaction on rows that all controllers
share. It also reads and compares up to 100 traces of this controller's commits. From its third attempt on it really
reads each, between reading the edition and committing. The quiet controller has few traces and right guesses, and
so commits a raise within each such gap. The loser holds `seen` meanwhile, and its traces only grow.
`confirm_through` blames object storage for any timeout.

It shows without that delay too, in about half of the runs.

Fix to try: read the traces before the edition, and keep guessing the shared rows from the reply of the commit that
lost. Or give each controller a row of its own to raise.

Control: the same clients all use the first controller.
"""

from lib.control_plane import *

etcd = Etcd(1)
c = Several("--controllers", 2, etcd=further(etcd.url, 0.01))
for tenant in ("busy", "quiet", "other"):
    c.tenant(tenant)
    c.cli("tenant", "update", tenant, "--branches-max", 1_000_000)
until(lambda: "appointed witnesses" in c.log("controller-1") + c.log("controller-2")) or unreached("no witnesses")
time.sleep(2)
end, answers, failures = time.time() + (30 if CONTROL else 100), collections.defaultdict(list), collections.Counter()


def fork(tenant, via, pause=0):
    while time.time() < end and not failures:
        began = time.time()
        status, reply = c.ask("POST", f"/tenants/{tenant}/branches", {"name": uuid.uuid4().hex}, via=via)
        answers[tenant].append(time.time() - began)
        if status != 200:
            failures[tenant, reply["message"]] += 1
        time.sleep(pause)


clients = [("busy", 0)] * 150 + [("quiet", 0 if CONTROL else 1)] * 20 + [("other", 0, 1)]
for done in [background(fork, *it) for it in clients]:
    done()
for tenant, times in answers.items():
    say(f"{tenant}: {len(times)} forks, the slowest in {max(times):.1f} s")
if failures and not any("cannot be confirmed" in message for _, message in failures):
    unreached(f"the machine is too slow: {dict(failures)}")
verdict(failures, f"forks have failed: {dict(failures)}")
