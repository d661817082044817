# The console showed dead nodes as up, and a fork under a namesake

**Found by** a model's outside test of the console, in a browser.

**Cause.** The refresh of the nodes had no timeout, so the table stayed while the controller hung. The chart found a parent by its name alone.

**Fix.** After 10 s, or any failure, the table is emptied and a notice says why. A branch that is younger than a fork is not its parent.

**A model's review** found that ages mislead too, so the chart now [goes by ids](console-took-an-older-namesake-for-a-parent.md).

**Cost.** None.

**Test.** The end of `tools/console.py`.
