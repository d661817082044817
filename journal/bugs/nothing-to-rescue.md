# "Nothing to rescue" for a branch that could not start

**Seen.** After a restore, two disks were lost. The branch needed WAL that its ended timeline had not uploaded, and
`silt rescue shop/main` said that no majority was missing.

**Cause.** The command looked only at the branch's own timeline.

**Fix.** It says that other timelines of the tenant are stranded, and how to list them. With `--accept-loss` and nothing of
the branch's own to rescue, it fails. It gives up no WAL that the operator has not named.

**Test.** `a_rescue_of_one_branch_points_to_the_ended_timeline_that_it_needs`.

**Cost.** It says so also of timelines that the branch does not need.
