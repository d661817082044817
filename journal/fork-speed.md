# Two milliseconds for a fork

A fork's median should be 2 ms, and is 2.1 to 2.5 on the 8-core machines that we measure on. It was
1.4 on one other, and 1.2 on a larger one with its files in memory. The p99, at about 3 ms, is far within its 10.

## Where the time goes

System calls of all nodes, traced while `silt bench start` forked a parent that was committing. Two
forks, in ms from the client's request:

| Step | First | Second |
|---|---|---|
| HTTP, the token, and reading the parent's rows | 0.46 | 0.50 |
| Asking the acceptors for the head, in two rounds | 0.58 | 0.55 |
| Writing 13 pages of the catalog | 0.09 | 0.09 |
| Flushing them | 0.66 | 0.60 |
| Waking the request, and answering | 0.26 | 0.28 |

Most of each step but the flush is waking a thread on an idle core.

## What was tried

- **One flush for a commit, not two**, [nearly halved the commit](catalog-commit.md).
- **A head that needs no word from the writer**, [chosen from two rules](head.md) for its tail.
- **The catalog in memory**, to see what is left to gain: 1.94 and 1.84 ms, against 2.48 and 2.53 in
  the turns between. So the goal is within reach only without the flush, or with a faster one.

We leave it. A fork is 2 ms of a run's 120, and a branch that was confirmed must survive a power cut.
