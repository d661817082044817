# A slow controller made a time show old data

**Seen.** After a fork of the past or a restore by a controller that was behind, a time that they had left out showed the fork point.

**Cause.** An era ended at that controller's clock. Only a restore extended it, to its last commit and by at most ten minutes.

**Fix.** It ends at [the cluster's time](../../docs/internals/controller.md#times), if that is later. Dating it by the last
commit alone would miss the times between that commit and the restore.

**Test.** `a_controller_that_is_an_hour_behind_dates_what_it_leaves_by_the_clusters_time`, which fails with the planted
bug `times-trust-one-clock`.

**Cost.** None beyond [comparing clocks](time-came-twice.md).
