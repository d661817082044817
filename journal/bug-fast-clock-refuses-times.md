# A clock that was ahead has a branch's own times refused as not kept

**Open.** It gives no wrong data, and LSNs still work.

**Seen** by the check of the promises, with seed 19 on `056a555`. A host had been about 114 s ahead. After a later restore, the
time of a commit that was three seconds old was refused: "not in the branch's present history".

**Cause.** An era ends at the latest time that anybody gives it. In that run it ended at the time of a commit that the fast host had
dated, and that the restored branch had only inherited. A controller that is ahead does the same to a fork of the past.

**Fix.** None was tried. The era could end at the cluster's time, and the rest be refused as ambiguous, with an LSN.

**Test.** `a_controller_that_is_ahead_costs_a_fork_none_of_its_own_times` is expected to fail. The fast host has no test of its own.
