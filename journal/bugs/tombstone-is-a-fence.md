# A branch that a lost catalog had deleted could not be deleted again

**Seen.** After an old catalog was accepted, deleting such a branch failed for ever, and its acceptors could not be drained.

**Cause.** The seal met a tombstone, and that failure was taken for a writer that is not fenced yet.

**Fix.** The controller completes the tombstones on a quorum, which fences as well as a seal.

**Test.** `a_branch_that_the_lost_catalog_had_deleted_can_be_deleted_again`.
