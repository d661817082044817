# A fork fenced a writer after a short pause

**Found by** a model's review of the fix for [forks that lacked asynchronous commits](fork-took-silence-for-no-commits.md). No release had it.

**Seen.** A host paused for 1 to 2.5 s, two or three of its branch's acceptors were replaced meanwhile, and a fork fenced the writer.
Sessions ended, unlogged tables were emptied, and an asynchronous commit was lost.

**Cause.** The fork believed the acceptors' count of the writer's silence. A member that has never heard the writer counts from the start of its own process.

**Fix.** That count is enough if a quorum remembers the writer, or if the members are the timeline's first. Otherwise the controller must itself have seen
these members in office 8 s earlier, so that they have missed the writer for that long as members. An acceptor keeps an idle timeline in memory for 8 s, not 6,
so that to forget a writer never makes its silence seem long enough too early.

The first fix asked instead whether the controller had missed the host for 8 s. A host that is cut off from the controller still serves its clients, and passes that test.
A pause of 6 s on top of the cut, during such a move, got its writer fenced.

| Also weighed | Why not |
|---|---|
| Have new members count from when they joined | settling and moving a sleeping log would wait, and older acceptors keep the old meaning |
| Believe any one member that has heard the writer | it may be the one that the writer could not reach |
| Watch for 8 s whatever the members | acceptors forget an idle writer once its WAL is uploaded, so most forks of a parent whose host has died would wait |

**Cost.** If a parent's host is dead, its log has ever moved and most of its acceptors do not remember the writer, the first fork waits 8 s. `silt` repeats it for 10.

**Tests.** `a_fork_does_not_fence_a_host_that_pauses_briefly_while_its_acceptors_are_replaced`, and the end of `new_acceptors_that_never_heard_a_silent_host_do_not_hide_them`.
