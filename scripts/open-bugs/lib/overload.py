"""A cluster on a narrow etcd, with an open session and a steady stream of runs. It measures its own capacity first.

The argument `unlimited` takes the limit off etcd, which shows whether the machine can carry the load. RATE,
REQUESTS_MAX and AFTER in the environment change etcd's capacity, the controller's limit, and how long the end is
watched.
"""

from lib.narrow_etcd import *

RATE, AFTER = int(os.environ.get("RATE", 150)), int(os.environ.get("AFTER", 30))
# The controller's limit shrinks with etcd. It is 4,096 by default, for the 7,000 requests a second of a real one.
REQUESTS_MAX = os.environ.get("REQUESTS_MAX", 4096 * RATE // 7000)
TENANTS, RECOVERY = 12, 15


class Trial:
    def __init__(s):
        s.etcd = NarrowEtcd()
        s.c = Small("--pageservers", 1, etcd=s.etcd.url, requests_max=REQUESTS_MAX)
        s.runs, s.commits = Runs(s.c, [f"t{number}" for number in range(TENANTS)]), []
        each(s.c.tenant, s.runs.tenants)
        shop = session(s.c.tenant("shop"))
        shop.execute("create table orders (n int)")
        s.capacity = s.measure_capacity()
        s.etcd.rate = None if "unlimited" in sys.argv else RATE
        background(s.keep_committing, shop)
        before = s.phase("half", 0.5, 10)
        until(lambda: len(s.runs.ended) == s.runs.begun, 5) or unreached(
            "this machine is too busy: runs are slow already"
        )
        s.usual = statistics.median(s.times(*before))
        s.usual < 3 or unreached("runs are slow, or fail, at half of the capacity")

    def measure_capacity(s):
        """Runs a second, from what one costs with all that follows it."""

        def finish(rate, seconds):
            start, _ = s.runs.offer(rate, seconds)
            until(lambda: len(s.runs.ended) == s.runs.begun) or unreached("runs do not end")
            time.sleep(2)
            return start, time.time()

        finish(TENANTS / 3, 3)
        idle = s.etcd.kinds(*s.runs.offer(0, 4)).total() / 4
        start, end = finish(2, 6)
        cost = (s.etcd.kinds(start, end).total() - idle * (end - start)) / 12
        say(
            f"idle, {idle:.0f} requests a second; a run, {cost:.0f}; so {RATE} a second carry"
            f" {(RATE - idle) / cost:.1f} runs"
        )
        return (RATE - idle) / cost

    def keep_committing(s, shop):
        while True:
            s.commit_began = time.time()
            s.commits.append(attempt(shop.execute, "insert into orders values (1)"))
            time.sleep(0.1)

    def phase(s, name, share, seconds):
        """Offers that share of the capacity. Returns when it began and ended."""
        start = time.time()
        for done in range(0, seconds, 10):
            background(s.show, name, *s.runs.offer(share * s.capacity, min(10, seconds - done)))
        return start, time.time()

    def successes(s, start, end):
        """How many runs a second succeeded."""
        return sum(ok and start <= ended < end for _, ended, ok, _ in s.runs.ended[:]) / (end - start)

    def times(s, start, end):
        """How long each run took that began between two times: for ever, if it failed or is still open."""
        took = {began: ended - began for began, ended, ok, _ in s.runs.ended[:] if ok}
        return [took.get(began, math.inf) for began in s.runs.beginnings if start <= began < end]

    def show(s, name, start, end):
        kinds, waits, seconds = s.etcd.kinds(start, end), s.etcd.waits(start, end), end - start
        failed = sum(not ok and start <= ended < end for _, ended, ok, _ in s.runs.ended[:])
        say(
            f"{name}: {s.successes(start, end):.1f} runs a second succeed, {failed} failed,"
            f" {s.runs.begun - len(s.runs.ended)} open;",
            f"{len(s.runs.processes('--after-input'))} watchers, {s.etcd.count('branch/') - TENANTS - 1} forks,",
            f"{s.etcd.count('unconfirmed/')} marks. {kinds.total() / seconds:.0f} requests a second wait"
            f" {statistics.median(waits):.2f} s:",
            ", ".join(f"{kind} {count / seconds:.0f}" for kind, count in kinds.most_common(8)),
        )

    def faults_at_half_load(s):
        """Goes on at half of the capacity, and returns what is not normal."""
        start, end = s.phase("half again", 0.5, AFTER)
        bound = 3 + 2 * s.usual
        time.sleep(bound)
        for error, count in collections.Counter(error for _, _, ok, error in s.runs.ended[:] if not ok).most_common(3):
            say(count, "runs failed with", error)
        later = s.times(start + RECOVERY, end)
        late = sum(seconds > bound for seconds in later)
        stall = max(time.time() - s.commit_began, *(seconds if ok else math.inf for ok, _, seconds in s.commits[:]))
        findings = {
            f"{late} of {len(later)} runs after {RECOVERY} s failed or took over {bound:.1f} s, not {s.usual:.1f}": (
                late > len(later) / 10
            ),
            f"the slowest of an open session's {len(s.commits)} commits took {stall:.1f} s": stall > 5,
        }
        say("; ".join(findings))
        return [finding for finding, is_fault in findings.items() if is_fault]
