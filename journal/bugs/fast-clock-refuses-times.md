# A clock that was ahead had a branch's own times refused as not kept

**Seen** by the check of the promises, with seed 19 on `056a555`. A host had been about 114 s ahead. After a later restore, the
time of a commit that was three seconds old was refused: "not in the branch's present history".

**Cause.** An era ended at the latest time that anybody gave it: there, that of a commit which the fast host had dated. A controller
that was ahead did the same. Such an era also hid those that came after it, so a time that a later restore had left showed the restore point.

**Fix.** An era ends at the cluster's time, and what other clocks add is [a margin](../../docs/internals/controller.md#times), where a time is
answered if it is certain and else refused as ambiguous, with an LSN. With no margin, two slow acceptors would make a time show a fork point.

**Tests.** In `control_plane::clocks`: `a_controller_that_is_ahead_costs_a_fork_none_of_its_own_times`,
`a_controller_that_was_ahead_hides_no_later_restore`, `a_host_that_was_ahead_has_no_restored_branchs_own_time_refused_as_not_kept` and
`two_slow_acceptors_do_not_make_a_time_show_a_fork_point`.

**Cost.** A row of eras has one more field. Eras that were stored before keep their ends.
