# Finding the head without the writer

A fork at the head must include every commit acknowledged before it, and is on the path of every
pull-request run. The commit position that acceptors remember lags the writer's, so it will not do.

## Options

1. **Ask the writer**, which has a majority confirm its term. Two round trips in a row, a dependency
   on a compute host that may be busy or dead, and a second path for when there is no writer. Not
   built.
2. **Best of a quorum.** Poll, take the longest log, and poll again until it is proven committed.
3. **Rank.** A commit is on a majority, so it is at most the median of three, counting a silent
   acceptor as infinitely long. The median is also what the commit rule proves.

Both of the last were run in the simulator: 1,000 heads beside a writer that appends every 0.5 ms,
with 0.1 to 0.3 ms each way and 0.3 to 2 ms for a sync. These are simulated times.

| | In one round trip | p50 | p99 |
|---|---|---|---|
| Best of a quorum ([patch](head-best-of-quorum.patch)) | 63% | 0.50 ms | 2.46 ms |
| Rank | 100% | 0.45 ms | 0.58 ms |
| Either, with one acceptor down | 28% | 2.33 ms | 2.55 ms |

Rank won. With an acceptor down the two are the same rule, and the 2 ms are the pause before the
second poll.

## With no writer

The plan was to settle the log by an election after the writer had been silent for a while. That
would make a fork wait three seconds after a compute's crash. But copying a run from one acceptor to
another in the dead writer's own term proves it just as well, and deposes nobody. An election is left
for the case that a dead candidate's promise blocks the copy. The transcripts `head_without_writer`
(67 ms) and `head_settles` (3,079 ms) show the two.

## What was wrong

Under a joint membership the first version ranked only the old members. The argument was that the
successors commit alone only after they have been told the final membership, which a head would then
hear of. It holds for writers, whose requests carry the membership. It does not hold for another head,
which only polls, and so can prove a commit on successors that have been told nothing. A later head
with the joint membership then went back by one run.

Ten thousand seeds and the model checker both passed with this bug. Seed 10,504 of the long run found
it. The model had tried heads only under the catalog's latest membership; it now tries every earlier
one, and finds the bug within 13,000 states. The ceiling is now the higher of the two lists' ranks.
