"""After a burst of runs that is too much for etcd, almost no run succeeds, and that lasts when the load is back at
half of the capacity.

Open sessions go on.

Steps: a relay lets etcd begin 150 requests a second, which carries about 3.4 runs a second. `--requests-max`
shrinks with it. Twelve tenants get runs of `select 1` at half of that for 10 s, at three times for 40 s, and at
half again. No run is repeated.
Control: the middle phase has 0.8 of the capacity. With `unlimited` it has the whole burst, and etcd has no limit.

Expected: in the burst's second half, half of the capacity succeeds. Runs that begin 15 s after it are normal, and
an open session never stalls.
Got: under one run a second, and then no normal run. With the default `--requests-max`, none of 330 succeeded in 200
s at half load. With `--requests-max 8` etcd's queue is short, but watchers hold the places, and under 0.5 runs a
second succeed at half load. Batches do not shrink with etcd, so loops 3 and 4 weigh more here than in a large
cluster.

Cause: all calls to etcd share one queue with no bound and no order of importance, and failing costs more than
succeeding. 1. Watchers (`watch`, silt/src/commands/run/mod.rs). Each failed run leaves one for 120 s, even if its
fork was refused with 429, since every retryable error counts as "may be on its way". It pauses a fixed 2 s between
rounds of 10 s of retries that begin at 20 ms. Each round has a new idempotency key, so each "not found" commits a
receipt (`Rows::answer`). Failed runs thus make the load that fails the next. 2. Slowness is answered with more
requests. `read_stale` asks again after 250 ms, and `Member::read` after 3 s. After a timeout
`Attempts::unless_stale` reads every row again, and `OnGuessedTenant::run` the token and the tenant. `begin_fork`
repeats the fork after 1 s, `follow_up` in compute/src/host/early.rs asks every 0.5 s, and a backstop task repeats
each deletion that takes over 5 s. 3. Background work has no share. `Worker` runs 64 tasks of each kind at once, and
hosts' and acceptors' reports are not admitted at all. With the orphaned watchers killed, the collapse still lasted
the 150 s that it was watched. 4. `forget_confirmed` (controller/src/rows/unconfirmed.rs) deletes 100 marks in one
optimistic transaction. Any fork or deletion of those tenants rewrites one, and from the third attempt on all are
read singly. The slower etcd is, the more often it loses, and marks pile up. 5. Work that is lost. `Admission`
counts requests and not etcd's delay, and takes a new fork as readily as the login, the confirmation or the deletion
of a run that is half done. So most runs pay for a fork and a compute, and fail at a later step.

Fix to try, in this order: - One gate in `silt_catalog::Etcd`: a window of calls in flight that follows etcd's
delay, and classes. First raises and the steps of runs that have begun, then new forks and wakes, and last tasks,
reports and marks, with a tenth. Its timeout starts when a call is sent. - Refuse a new fork with 429 and
Retry-After, before any read, while that gate's queue is older than some 100 ms. - A watcher ends if every attempt
at its fork was refused. Otherwise it keeps one key, doubles its pause with jitter, and tries five times. A run's
fork gets a short time to live until its first login, so that it needs no watcher before then. - Hedges and repeats
draw on a budget of a tenth of the first attempts. After `Unavailable`, nothing is read again. - Delete each mark on
its own comparison, all in one request, so that a rewritten one spoils nothing else.
"""

from lib.overload import *

trial = Trial()
start, end = trial.phase("burst", 0.8 if CONTROL else 3, 40)
useful = trial.successes((start + end) / 2, end)
say(
    finding := f"in the burst's second half {useful:.1f} runs a second succeeded, of a capacity of {trial.capacity:.1f}"
)
faults = [finding] * (useful < trial.capacity / 2) + trial.faults_at_half_load()
verdict(faults, "; ".join(faults))
