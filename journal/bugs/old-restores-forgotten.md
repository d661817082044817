# Times that 0.1's restores left behind were served

**Seen.** Such a time showed the restore point, once the branch had been restored again, or 0.1 had restored its keeper too.

**Cause.** 0.1's traces were read only if the lineage had a fork that 0.1 made, but a new fork passes over a timeline with no
WAL. And a keeper was assumed to keep its history for good.

**Fix.** The traces are read whenever the answer lies on a timeline of 0.1's, and every later keeper is asked. Where the keeper was
deleted and nothing was committed since, all times up to the upgrade are refused.

**Tests.** `what_the_first_release_left_behind_stays_refused_after_more_restores`, and
`a_restore_by_the_first_release_may_have_come_at_any_time_before_the_upgrade`.

**Cost.** Such a lookup scans the tenant's branches, also on a first branch that 0.1 made and never restored.

**With no trace.** If 0.1 restored twice to one commit or to before the branch's fork, and the keeper was deleted, nothing tells
those times from idle ones. So a time before the upgrade is refused wherever the lineage leaves a timeline of 0.1's before its next
commit, unless the branch that had that time is still on that timeline. That costs 0.1's forks the times before their first commit.
Tests: `two_restores_by_the_first_release_leave_no_trace_once_the_keeper_is_gone` and
`a_fork_of_the_first_release_is_in_doubt_until_its_first_commit`.

**A keeper's last state.** A keeper was exempt for times before it was made, if it goes on from the very end of the timeline that it
keeps. Restores to that very LSN, with two of their keepers deleted, leave the same rows and the same WAL, so no rule can refuse one and
serve the other. Both are refused now. That costs each of 0.1's keepers the times between its last inherited commit and its next, as far as
they lie before the upgrade; the refusal gives the LSN. Test: `a_keeper_that_the_first_release_restored_to_its_own_start_looks_untouched`.
