# A kill waited for the restore that waited for it

**Found by** a model's review of the fix for [stops that became crashes](stops-that-became-crashes.md).

**Seen.** While a restore waited for a stalled stop, `silt compute stop --kill` did nothing for 30 s.

**Cause.** Every stop first finished the branch's change.

**Fix.** A kill takes the branch as it is, and marks the old timeline, so that the restore tells of the loss.

**Cost.** One more commit to the catalog in that case.

**Test.** `a_kill_ends_the_wait_of_a_restore_which_tells_of_the_loss`.
