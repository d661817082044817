"""After a reset of the branch that a restore kept, its earlier times silently show its parent's data.

Steps: fork main as pr, write to pr, and note a time T. Restore pr, keeping its state as `saved`. Read `saved` at T:
it has pr's row. Reset `saved`, and restore it to T. `control` resets pr instead, and restores that to T.
Expected: a refusal, as for pr. The reset has dropped the commits that T meant.
Got: the restore succeeds, and `saved` has main's rows of that time, which it never held. A read at T does the same,
and the refusal of T on pr still says that `saved` has it.
Cause: a reset refuses only the times since the branch's `created_at` (crates/controller/src/rows/era.rs:149). A
keeper is dated at the restore (branches/change.rs:477), though its own history began when pr was forked.
"""

from lib.branches import *

c = Small()
main = c.tenant("t")
sql(main, "create table t as select 'seed' as v")
pr = c.fork("t/pr")
sql(pr, "insert into t values ('pr')")
start = c.lsn("t/pr")
sql(pr, "insert into t values ('pr again')")
sql(main, "insert into t values ('main')")
T = moment()
c.cli("branch", "restore", "t/pr", "--at", start, "--keep-as", "saved")
time.sleep(1)


def read(url):
    return sorted(v for v, in sql(url, "select v from t"))


held = read(c.url("t/saved", T))
say("saved at T, before the reset:", held)
assert held == ["pr", "pr again", "seed"]
name = "t/pr" if CONTROL else "t/saved"
c.cli("branch", "reset", name)
ok, answer, _ = attempt(c.do, name, "restore", {"at": T})
if not ok:
    say("refused:", answer)
    assert answer.startswith(("400", "410"))
    verdict(False, "")
got = read(c.url(name))
say("restored to T:", got)
verdict(got != held, f"T meant {held}, and now means {got}")
