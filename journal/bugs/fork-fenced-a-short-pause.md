# A fork fenced a writer after a short pause

**Found by** a model's review of the fix for [forks that lacked asynchronous commits](fork-took-silence-for-no-commits.md). No release had it.

**Seen.** A host paused for 1 to 2.5 s, two or three of its branch's acceptors were replaced meanwhile, and a fork fenced the writer.
Sessions ended, unlogged tables were emptied, and an asynchronous commit was lost.

**Cause.** The fork believed the acceptors' count of the writer's silence. A member that has never heard the writer counts from the start of its own process.

**Fix.** That count is enough only if a quorum remembers the writer. Otherwise the controller too must have found the host silent or broken for 8 s.

| Also weighed | Why not |
|---|---|
| Have new members count from when they joined | settling and moving a sleeping log would wait, and acceptors of 0.2 keep the old meaning |
| Believe any one member that has heard the writer | it may be the one that the writer could not reach |

**Cost.** If most acceptors and the controller have just restarted, a fork of a parent whose host is dead waits until that controller has listened for 8 s.

**Not covered.** A host that has been cut off from the controller for 8 s counts as silent, so a short pause on top of that, during such a move, can still get its writer fenced.

**Test.** `a_fork_does_not_fence_a_host_that_pauses_briefly_while_its_acceptors_are_replaced`.
