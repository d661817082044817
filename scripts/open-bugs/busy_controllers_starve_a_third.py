"""In a burst, one controller loses the race for the catalog's edition again and again, so its runs fail.

Nothing is broken, and the other controllers serve in milliseconds.

Steps: three controllers share etcd, and the third is 20 ms further from it. The first two make 150 forks a second
in all. The third makes 15 forks a second, and three times a `silt run` of `select 1`. The distance and the rate see
to it that a rival commits within nearly every attempt of the third. With 4 ms and 40 forks a second, the catalog's
work of 60,000 runs an hour, it showed only on a machine that was short of CPU.
Control: the same forks and the same distance, but the third controller makes all of them.

Expected: every run and fork succeeds, and the third controller's forks take about as long as the others'.
Got: forks through the third take 10 s and fail with "object storage does not answer", although it does. Runs fail
with "is not confirmed". On separate machines, with no added distance, 5 runs failed so in 25 s at 60,000 an hour,
and 4% to 8% at 100,000.

Cause: `raise` in controller/src/rollback/guard/raising.rs is an optimistic transaction on the one row `edition/`,
and each controller begins its next raise as soon as its last has ended. `Attempts::begin` in rows/store.rs lets
only the first two attempts guess. Every later one reads the edition, then up to 100 traces, and then commits, while
a rival needs a single round trip. So a controller that has lost twice goes on losing until CONTENTION_PATIENCE, 10
s, which is also how long a fork's sessions wait.

Fix to try: let every attempt guess from the reply to the commit that lost. Better, take the race away: give each
controller its own row, or let a raise of any controller confirm the commits that came before it.
"""

from lib.far_catalog import *

etcd = Etcd()
c = OnEtcd("--controllers", 3, "--pageservers", 1, etcd=etcd.url)
c.kill("controller-3")
further = dict(c.env, SILT_ETCD=etcd.further(0.02))
subprocess.run([SILT, "node", "start", "controller-3"], env=further, check=True, capture_output=True)
c.refresh()
if further["SILT_ETCD"].encode() not in open(f"/proc/{c.pid('controller-3')}/environ", "rb").read():
    unreached("the third controller is no further from etcd")
one(c.tenant("t"), "select 1")
for number in range(3):
    c.tenant(f"idle{number}")
    c.cli("tenant", "update", f"idle{number}", "--branches-max", 1_000_000)
until(lambda: all(c.refresh()[f"controller-{n}"]["load"]["catalog_witnesses"] == 3 for n in (1, 2, 3))) or unreached(
    "the catalog has no witnesses"
)


def keep_forking(number, rate):
    client, forks, due = c.through(2 if CONTROL else number), [], time.time()
    while not done:
        forks.append(background(client.fork, f"idle{number}/f{len(forks)}"))
        due += random.expovariate(rate)
        time.sleep(max(0, due - time.time()))
    return [wait() for wait in forks]


done, RATES = False, (75, 75, 15)
loads = [background(keep_forking, number, rate) for number, rate in enumerate(RATES)]
time.sleep(5)
run = ["run", "t/main", "--", "psql", "-Xc", "select 1"]
runs = [(background(c.through(2).run, *run), time.sleep(2))[0] for _ in range(3)]
time.sleep(18)
done = True
forks, runs = [wait()[1] for wait in loads], [wait()[1:] for wait in runs]
medians, failures = [], []
for number, outcomes in enumerate(forks):
    times = sorted(seconds for _, _, seconds in outcomes)
    medians.append(times[len(times) // 2])
    failures.append([error for ok, error, _ in outcomes if not ok])
    say(
        f"load {number + 1}: {len(times)} forks, median {medians[-1]} s, most {times[-1]} s;",
        len(failures[-1]),
        "failed",
    )
if failures[0] or failures[1] or max(medians[:2]) > 3:
    unreached(f"this machine is too busy: the other forks are slow too: {(failures[0] + failures[1])[:1]}")
failed = [re.findall("error: .*", text)[:1] for (code, text), _ in runs if code]
is_starved = failures[2] or failed or medians[2] > 1 + 3 * max(medians[:2])
# Slow rivals commit less often, and so hide it.
is_short = any(len(outcomes) < 20 * rate for outcomes, rate in zip(forks, RATES))
if not is_starved and not CONTROL and (is_short or max(medians) > 1):
    unreached("this machine is too busy: too few forks were sent, or all were slow")
verdict(
    is_starved,
    f"its median fork took {medians[2]} s, and {len(failures[2])} forks and {len(failed)} of 3 runs failed:"
    f" {failures[2][:1]} {failed[:1]}",
)
