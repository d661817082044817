# A fork at a coming time lacked that time's commits

**Found by** a model's outside test of branches.

**Showed** with a time up to 5 s ahead. The fork named that time as its moment, and lacked a commit that its parent had by then.

**Cause.** The 5 s were allowed for a caller's clock, and not waited for.

**Fix.** A lookup waits until the time is 100 ms past by the acceptors' clocks, since a stamp can be that much older than its sync's end. A time over
5 s ahead of them is refused, whatever the controller's own clock says. Refusing every coming time would fail `--at` with the present time on a machine that is a little ahead.

**Cost.** Up to 100 ms for a lookup of the present time. Forks of the head, of an LSN and of older times wait for nothing.

**Test.** `a_fork_of_a_coming_time_has_the_commits_until_then`.
