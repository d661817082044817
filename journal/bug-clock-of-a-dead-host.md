# A host that dies before its clock is read leaves no doubt

**Seen.** With no controller running, a host that was an hour behind committed and was killed. A time then showed that later commit.

**Cause.** Only the host knew, and the WAL shows a wrong clock only if commits are out of order.

**Still open.** Two fixes were weighed, and neither was built. A doubt for every host that dies has no bound, since the error is
unknown, so each crash would refuse all of its tenants' earlier times. Holding commits back until a controller has read a step
would stop them while controllers are down, and would miss a clock that did not step. Acceptors could date the WAL that they
receive, which needs a new stored format.

**Test.** `a_host_that_dies_before_its_wrong_clock_is_read_leaves_a_doubt` is expected to fail.
