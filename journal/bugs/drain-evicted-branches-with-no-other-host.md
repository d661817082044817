# A drain evicted branches that no other host could take

**Found by** a model's outside test of the operator's tools.

**Seen.** SIGTERM to the only host with Postgres 17 stopped such a tenant's `main` at once. Nothing of it woke for as long as another run held the drain.

**Cause.** Any host counted as a successor. And a wake fell back to a leaving host only before it had looked at versions.

**Fix.** Controllers tell each host which of its versions no other has. It keeps those computes, and such branches wake there. It stops, cleanly, once
all else has left and their runs are over. A host that an operator drains gets no work at all, so `silt node drain` refuses it while a tenant has such a version.

**Considered, and not built.** To have `silt upgrade wait` refuse. It passes a cluster with a single host too, and such a cluster could never be upgraded.

**Cost.** A field in the answer to a heartbeat, which 0.2 skips. The drain waits up to 15 s for a run that may only have paused. Those branches are down while their only host restarts.

**Test.** `a_draining_host_serves_a_version_that_no_other_has_until_it_stops`.
