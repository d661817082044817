"""After etcd was paused for 30 s, it stays saturated, although the load was never above half of its capacity.

Steps: a relay lets etcd begin 150 requests a second, which carries about 3.4 runs a second. Twelve tenants get half
of that throughout, and no run is repeated. Pause etcd for 30 s. Control: no pause. With `unlimited` it is paused,
and has no limit.

Expected: runs that begin 15 s after the pause take their usual time.
Got: they take about 10 s instead of 0.4 s. Each request waits a second for etcd, and unconfirmed marks go on piling
up. That outlasts the watchers, which end after two minutes: AFTER=240 shows it.

Cause: loops 1 and 4 of catalog_collapses_after_a_burst.py. The watchers of the runs that failed in the pause fill
etcd's spare capacity with deletions of forks that were never made, each of which commits a receipt. Once etcd is
slow, `forget_confirmed` in controller/src/rows/unconfirmed.rs loses its transaction to every new fork and deletion,
and reads up to 100 marks singly for each attempt. That takes a third to a half of the capacity, and so keeps etcd
slow. It does not shrink with etcd, so it weighs less in a large cluster.

Fix to try: see that script. Here the last and the third of its points should be enough.
"""

from lib.overload import *

trial = Trial()
if not CONTROL:
    hold(trial.c, trial.etcd.process.pid)
trial.runs.offer(trial.capacity / 2, 30)
release(trial.c, trial.etcd.process.pid)
faults = trial.faults_at_half_load()
verdict(faults, "; ".join(faults))
