# A compute that wrote fast lowered its own budget

**Seen.** By reading. On a nearly full disk, a compute that kept within its limit could be discarded.

**Cause.** The budget for scratches was a share of what they held half a second ago, plus what is free now. What had been
written in between was in neither figure.

**Fix.** The scratches are measured just after the file system.

**Tests.** `a_scratch_that_grows_between_two_measurements_keeps_its_budget`.

**Cost.** One more `fstat` for each compute, twice a second.
