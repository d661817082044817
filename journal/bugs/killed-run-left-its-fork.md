# A killed `silt run` left its fork

**Seen.** A run that got a signal while its fork was being made left that fork until it expired, an hour later.

**Cause.** The watcher asked once, before the catalog had the fork, and took "not found" for done.

**Fix.** The run tells the watcher when its request is answered. Without that word, the watcher goes on asking for two minutes.
It also does while no controller answers.

**Test.** `the_watcher_of_a_killed_run_removes_a_fork_that_is_made_late`.

**Cost.** Such a watcher may outlive its run by two minutes.
