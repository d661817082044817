# A reset refused inherited times as not kept, if a slow controller had made the branch

**Seen.** A controller that was an hour behind made a fork. After a reset, a time from just before the fork was refused for good:
"the history that had it was reset". So it was on a keeper.

**Cause.** A branch is dated by the earlier of the controller's time and the cluster's, and a reset dropped all times since that date.

**Fix.** The branch also records how far that is before the cluster's time. A reset drops the times since the cluster's, and those between
the two are [a margin](../../docs/internals/controller.md#times): refused as ambiguous, with an LSN. The date itself stays, since a later one
would make a slow controller take a long-lived branch for a new one, and purge it at once.

**Test.** `a_controller_that_was_behind_has_no_inherited_time_refused_as_not_kept`.

**Cost.** A branch's row has one more field. A controller's first fork waits for its first comparison of clocks.
