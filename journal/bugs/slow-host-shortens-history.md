# A slow clock on a compute host shortened history

**Seen.** With a window of an hour and a host two hours behind, a cleanup dropped a position of seconds ago.

**Cause.** The horizon was the later of two: the last commit whose own time had left the window, and the last such upload.

**Fix.** Commits' times no longer count. Those of uploads are [proven](controller-clock-destroys-data.md).

**Cost.** History ages from its upload, in steps of an eighth of the window, also for `silt branch cleanup`.

**Test.** `commits_that_bear_old_times_keep_their_window`.
