# A fork let a superuser in after the upgrade was finished

**Found by** a model's outside test of the upgrade from 0.2.

**Seen.** A controller of 0.2 woke a fork, whose `app` was a superuser, on an upgraded host. New sessions were superusers for as long as that compute ran.

**Cause.** A host learned that `app` must be ordinary only from the call that starts a compute, in which 0.2 does not say so.

**Fix.** Each login's look-up says it too, and the gateway passes it on. Sessions that are open already stay.

**Not chosen.** Assuming it where it is not said would lock out a `main` whose `app` is meant to be a superuser.

**Cost.** None: it is one field in two messages that a login already sends.

**Test.** `a_fork_that_a_controller_of_0_2_started_takes_no_superuser_either`.
