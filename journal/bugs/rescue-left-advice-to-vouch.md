# After a rescue, the status advised a needless vouch

**Found by** a model's outside test of the operator's tools. Release 0.2 does not show it.

**Seen.** After a complete rescue and a restart of the survivor, `silt status` said that some branches wait, though all served.

**Cause.** An acceptor reports the peers for want of which any reply did not count. It is still asked about a written-off timeline, and cannot know that nobody needs its vote there.

**Fix.** The controller shows a wait only for a disk on which some timeline counts. If the catalog is silent or may be old, it shows them all.

**Not chosen.** Counting no wait for a sealed timeline would hide a deletion that does wait.

**Cost.** One read of the catalog for each awaited disk, when nodes are listed.

**Test.** `disks::no_vouch_is_advised_for_want_of_a_disk_that_no_timeline_counts_on` in the controller.
