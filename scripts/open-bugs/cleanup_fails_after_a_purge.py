"""`branch cleanup` beside the queued cleanup of a purge fails with not_kept. Control: wait 3 s between. `race` also
forks the keeper during its purge.
"""

from lib.operators import *

c = Small(cleanup_period="1s")
fails = []
lost = []
n = []
END = time.time() + int(os.environ.get("SECONDS_RUN", 30))


def run(k):
    t = f"t{k}"
    c.tenant(t)
    m = t + "/main"
    sql(c.url(m), "create table s(i int)")
    i = 0
    while time.time() < END:
        i += 1
        sql(c.url(m), "insert into s values(1)")
        at = c.lsn(m)
        sql(c.url(m), "insert into s select generate_series(1,1000)")
        tl = c.timeline(m)
        c.do(m, "restore", {"at": at, "keep_as": "old"})
        x = attempt(c.cli, "branch", "cleanup", m)
        x[0] or (fails.append(x), say("first; of the live keeper:", tl in x[1], x[1][:120]))
        y = attempt(lambda: sql(c.url(t + "/old"), "select count(*) from s"))
        y[1] == [(i + 1000,)] or (lost.append(y), say("LOST", y))

        def fork():
            time.sleep(random.random() * 0.06)
            return "race" in sys.argv and attempt(c.fork, f"{t}/r{i}", "old")[0]

        def purge():
            c.cli("branch", "delete", t + "/old", "--purge")
            time.sleep(3 if CONTROL else 0)
            return each(lambda j: (time.sleep(j * 0.015), attempt(c.do, m, "cleanup"))[1], range(1 if CONTROL else 3))

        f, rs = each(lambda g: g(), [fork, purge])
        n.append(f)
        for r in rs:
            if not r[0]:
                say(r[1][:220], "retry:", attempt(c.do, m, "cleanup")[0])
                "was purged" in r[1] and fails.append(r)
        if f:
            r = attempt(lambda: sql(c.url(f"{t}/r{i}"), "select count(*) from s"))
            if r[1] != [(i + 1000,)]:
                lost.append(r)
                say("LOST", r)
        r = attempt(lambda: sql(c.url(m), "select count(*) from s"))
        if r[1] != [(i,)]:
            lost.append(r)
            say("LOST", r)


each(run, range(3))
say(len(n), "rounds", sum(n), "forks", len(fails), "failed cleanups", len(lost), "lost")
n or unreached("no round")
verdict(fails or lost, "cleanup fails")
