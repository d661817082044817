# Commits that returned after a rescue got no branch

**Found by** a model's outside test of the core.

**Seen.** Two acceptors returned after a rescue with a confirmed commit. No `late-` branch was made if the rescued branch had been restored or undeleted, or had slept for longer than its history window.

**Cause.** The task looked for a branch directly on the rescue's fork, and else ended. And cleanup took the rescued timeline for final, and dropped the state from which the commits go on.

**Fix.** Any rescued branch that descends from that fork counts, and the task waits for a deleted one. Cleanup keeps a rescued timeline's last state.

**Left.** A branch that was reset, or restored to before the rescue, does not descend from it. To accept any descendant would bring a purged branch's commits back.
Commits that were already dropped stay so.

**Cost.** One more read of the catalog in the cleanup of an ended timeline, and that state's space.

**Test.** `so_do_those_of_a_branch_that_was_deleted_and_undeleted_since`. The case of the window has none in Rust.
