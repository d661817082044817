# A temporary table failed a copy

**Found by** a model's review of the fix for [a copy's settings](copy-computed-under-other-settings.md).

**Showed.** Four of five copies failed with "invalid type: null" while temporary tables with a primary key came and went.

**Cause.** The list of keys included temporary tables. No lock keeps those, and a dropped index has no definition.

**Fix.** The lists of keys and of columns leave them out.

**Cost.** None.

**Test.** `temporary_objects_may_go_during_a_copy`.
