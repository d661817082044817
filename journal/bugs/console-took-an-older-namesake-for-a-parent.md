# The console took an older namesake for a fork's parent

**Found by** a model's review of [an earlier fix](console-showed-what-was-not-so.md), in a browser.

**Showed** when an older branch was undeleted under a deleted parent's name, and for a restore's keeper, which is younger than such a namesake.

**Cause.** The chart guessed by name and age, since the API gave no more.

**Fix.** The API shows a branch's `id` and `parent_id`, which the catalog has always had, and the chart compares them.

**Cost.** About 90 bytes for each branch in a list.

**Test.** The end of `tools/console.py`.
