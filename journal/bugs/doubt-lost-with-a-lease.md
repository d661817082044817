# A host's wrong clock was forgotten with its writer's lease

**Seen.** A slow host committed, its compute stopped, and the controller failed before its next comparison. A time then showed that
later commit.

**Cause.** Doubts go to the tenants that have a lease on the host. That one had just ended was known only in one controller's memory.

**Fix.** Before it ends a writer's lease, a controller reads the host's clock, and stores the doubt if there is one.

**Test.** `a_wrong_clock_is_on_record_before_the_lease_of_its_writer_ends`.

**Cost.** A ping for each writer that ends, and up to a second if its host hangs and does not yet count as down.
