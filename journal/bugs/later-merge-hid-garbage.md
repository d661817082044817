# After a merge in sections, cleanup passed over older garbage

**Problem.** A history that was half garbage was not cleaned once later runs had been [merged in sections](../merges-in-sections.md). No answer was wrong. It was found by reading, before a release had it.

**Cause.** Cleanup estimates its gain by the share of the history's LSNs that the horizon has passed, and took `folded_upto` for the history's end. Only cleanup used to raise that, so it lay near the horizon.
A merge raises it to near the head, and the estimate shrank by the ratio of the history's length to the whole timeline's.

**Fix.** The estimate takes the end from the newest version in the history's own layers.

**Cost.** One pass over the history's layer records for each section of a plan.

**Test.** `a_merge_of_later_runs_does_not_hide_garbage_from_cleanup`.
