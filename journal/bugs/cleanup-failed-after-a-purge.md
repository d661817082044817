# A cleanup failed just after a purge

**Found by** a model's review of [the fix that frees a purged keeper's past](purge-left-a-restored-past.md). `silt branch cleanup` failed as not kept in 16 of 194 rounds.

**Cause.** The purge queues a cleanup of its own. That gave up the timeline's end while the other, with an older row, searched it for its first commit.

**Fix.** After a failed search, a cleanup reads the row again, and starts over if more has been given up. The row is written before page servers hear of it.

**Cost.** None.

**Test.** `a_cleanup_does_not_fail_for_an_end_that_another_has_just_given_up`
