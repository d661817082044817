# A running controller took a backup of a lost catalog for its own

**Seen** by reading, and then in a test. A catalog [counted on in an outage](bug-lost-catalog-outcounts-its-successor.md) and was lost, and the cluster went on
from an earlier backup. A later backup was then restored under running controllers. Its edition was higher, so they went on, and gave a shard's generation out again.

**Cause.** The ids of starts were compared only at a start.

**Fix.** Each raise compares them too, and so does the listing every 5 s. The controller confirms nothing, and stops.

**Test.** `nor_does_it_pass_under_a_running_controller` in `controller/src/tests/restores.rs`.

**Cost.** One more row is read each time. In a raise that adds no wait.

**Open.** The two histories have the same starts if no controller starts between the two restores. That takes one which was paused, or cut off from etcd,
from before the outage until after the first restore, since any other sees the catalog go back and stops. No fix has been built. Each edition's object
could name the controller that made it, with the last edition of each in the catalog.
`nor_does_it_pass_if_a_controller_slept_through_the_outage_and_the_first_restore` is expected to fail.
