# One damaged layer stopped a branch's garbage collection for good

**Seen.** By reading, and then in a test: with one layer lost, every cleanup failed and freed nothing, however much was
written later. The tenant would reach its storage limit.

**Cause.** A cleanup read all runs below the horizon, or none.

**Fix.** After damage it thins the runs on either side of each damaged one, stores the result, and then reports the damage.
Those rewrites keep their erasures, which may hide versions in older runs.

**Test.** `cleanup_goes_round_damaged_layers_and_takes_them_in_once_they_are_mended`.

**Cost.** The damaged run stays whole, and so does what is erased or replaced only beyond it. Every cleanup of such a branch reads its
history.
