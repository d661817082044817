# A running controller took a backup of a lost catalog for its own

**Seen** by reading, and then in a test. A catalog [counted on in an outage](lost-catalog-outcounts-its-successor.md) and was lost, and the cluster went on
from an earlier backup. A later backup was then restored under running controllers. Its edition was higher, so they went on, and gave a shard's generation out again.

**Cause.** The ids of starts were compared only at a start.

**Fix.** Each raise compares them too, and so does the listing every 5 s. The controller confirms nothing, and stops.

**Test.** `nor_does_it_pass_under_a_running_controller` in `controller/src/tests/restores.rs`.

**Cost.** One more row is read each time. In a raise that adds no wait.

**Not enough** if no controller starts between the two restores, which has [a fix of its own](controller-sleeps-through-a-restore.md).
