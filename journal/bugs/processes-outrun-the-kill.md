# Processes that keep forking outran the end of their sandbox

**Showed** where a host has no PID namespaces: a deleted fork's processes ran on, and
`processes_that_keep_forking_and_exiting_do_not_outrun_the_kill_needs_root` failed 21 times in 103.

**Cause.** `kill_descendants` reaped each child at once. That freed a place under the limit on processes, and a
grandchild took it.

**Fix.** Forks are forbidden first where a control group can, and no child is reaped until all are dead, so each round
takes places away for good. It costs nothing.

**Test.** `processes_that_take_every_place_that_falls_free_do_not_outrun_the_kill_needs_root`.
