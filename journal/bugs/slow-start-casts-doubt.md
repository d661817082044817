# A controller that was slow to start cast doubt on right clocks

**Seen.** With the catalog held up for a second at a controller's first comparison, every tenant got a doubt, for good.

**Cause.** It read the clocks first, and then the last comparison. Another controller had stored a later one meanwhile, so the cluster's
time seemed to have gone back.

**Fix.** It reads the row first.

**Test.** `a_controller_that_is_slow_to_start_takes_anothers_comparison_for_no_step_back`.

**Cost.** None.
