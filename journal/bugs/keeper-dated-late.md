# A fast controller made a reset forget a keeper's times

**Seen.** A controller that was an hour ahead restored a fork. The branch that kept the old state was written to and reset, and the
time of that write showed the parent's data.

**Cause.** A reset drops the times since the branch was made. A fork is dated by the cluster's time if that is earlier, but a keeper was not.

**Fix.** Now it is.

**Test.** `a_reset_drops_the_times_of_a_keeper_that_a_fast_controller_made`.

**Cost.** None.
