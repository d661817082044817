# The console showed dead nodes as up, and a fork under a namesake

**Found by** a model's outside test of the console, in a browser.

**Cause.** The refresh of the nodes had no timeout, so the table stayed while the controller hung. The chart found a parent by its name alone.

**Fix.** After 10 s, or any failure, the table is emptied and a notice says why. A branch that is younger than a fork is not its parent.

**Left**, as a model's review found: an older branch that is undeleted under the parent's name, and a restore's kept branch. The API would have to give the parent's id.

**Cost.** None.

**Test.** The end of `tools/console.py`.
