# A wake dropped a lease that another login had started

**How it showed.** With two compute hosts, one was paused for 0.6 to 1 s while three logins woke a sleeping branch. Sessions ended with "another writer has taken over",
or found the branch's saved unlogged tables empty, although nothing had been killed.

**Cause.** A wake pinged its host beside the commit of the lease, and ended that lease if the ping took 500 ms, since it had not told the host of the compute.
But the second login had read the lease, and its request was waiting at the host. The host thawed and started that compute while the first login started a successor elsewhere.
One deposed the other, which is a crash.

**Fix.** The ping comes before the commit. A silent host gets no lease, so there is none to end.

**Not chosen.** Keeping the lease until the host is lost, as before the ping. A reopened branch would then wait seconds for a host that has just frozen.

**Cost.** One round trip from the controller to the host in each wake of a sleeping branch, if the cluster has another host. A fork that starts as it is made does not pay it.

**Test.** `logins_that_race_while_a_host_stalls_share_one_compute`.

## What is left

A host can freeze after it has answered the ping, with the order to start in its socket. Once it counts as down, the wake ends that lease and starts a successor elsewhere.
If the host thaws just then, it still follows the order. In one log the successor had started 5 ms before it was deposed, and a third compute deposed the thawed one. That is a crash, so the saved unlogged rows were gone.

Five logins woke a branch while its host was paused for 0.3 to 3 s, mostly 3 to 20 ms after the first of them. This showed in 2 of 168 rounds, both with a pause of 1.5 s, and once in release 0.3.
The rounds that also wrote a logged table lost no acknowledged commit, but only that of 0.3 among them had the fault.

An election that names the last term which its controller knew should end it, [at the cost of a round before each start](login-opened-a-writer-elected-after-a-rotation.md).
