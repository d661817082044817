# A stop that overlapped another hid the loss of unlogged rows

**Found by** a model's outside check of the promises, in the core.

**Seen.** Two stops waited for one compute, and its host died. One reported the lost rows. The other succeeded.

**Cause.** A stop looked for lost rows only while the timeline's row had a doubt, and the first to finish cleared that.

**Fix.** A stop also looks if it listed a writer and did not hear of its clean end.

**Cost.** None for a clean stop.

**Test.** None in CI: it needs a controller that is paused within a stop. The outside check's script shows it.

**A fault of this fix**, since mended: a stop could [report a loss that was none](stop-reported-a-loss-that-was-none.md).
