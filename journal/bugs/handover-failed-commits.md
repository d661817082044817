# Changes failed while etcd's leader handed over

**Found by** the promise check on a busy machine, where controllers asked for eleven handovers in seven minutes.

**Showed** as "the catalog (etcd) is unavailable: raft proposal dropped" for stops and cleanups, with no node down.

**Cause.** A leader that hands over refuses every commit until it has, and the catalog never repeated a commit.

**Fix.** That refusal comes before the commit enters the leader's log, so the commit is sent again until its caller gives up.
One that a follower has forwarded is dropped without a word. Its outcome is unknown, and it still fails as `Unavailable`.

**Cost.** One copy of each request.

**Test.** `a_commit_waits_while_the_leader_hands_over`.
