# A test of restores drained an acceptor before another could take its place

**Seen.** `disks_that_a_restore_undid_count_for_nothing` and its twin failed by chance in a run of CI on a busy machine.

**Cause.** The test waited until two disks were given up, and then drained a third. The empty disks that succeed those two report a while later, and until then a drain has nowhere to go.

**Fix.** The test also waits until both acceptors are up. Its faults and checks are unchanged.

**Cost.** None.

**Test.** The same two. With that order forced they failed 6 times of 6 before, and none of 6 after.
