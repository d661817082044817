# A run failed when its host was cut off as its fork was made

**Found by** the benchmark of [single failures](../single-failures.md), once. The run got its URL after the cut, and its login timed out.

**Cause.** Probably its compute had started on that host. The fork was disposable, so its claim barred any other host until that one was back.

**Fix.** None of its own: forks are no longer disposable, so a login starts another compute once the host counts as down. That takes up to `--down-after`.

**Test.** `a_run_whose_host_is_lost_as_its_fork_is_made_starts_on_another`.
