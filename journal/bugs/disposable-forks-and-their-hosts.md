# Disposable forks that were tied to a host too long, or too briefly

A second reading of [disposable forks](../disposable-forks.md) found three faults. Each has a test in `compute/thaws/disposable`.

## A fork that could not be deleted

A reset or a restore asks the writer's host, is recorded, and asks again before the name moves. If the host fell silent in between, or no acceptor was
there to name it the first time, the change waited for an operator. That is safe. But a deletion first finishes any change, so the fork could neither be deleted nor
expire, and its tenant could not be purged. The error of `branch delete` advised deleting it.

Finishing the change unguarded and then deleting looked simplest. An undelete would then look for the claim on the new timeline, and find none. Cancelling the
change alone would leave a name on a sealed log. So the transaction that records the deletion also gives the change up. It costs nothing unless a change is held up.

## A mistaken declaration never ended

`silt node declare-off` names one run of a host. If that run came back, it got new disposable forks, and controllers took each of their claims as released without asking.
So one mistake removed the guard from all later forks there. A report from that run now withdraws the declaration, for one more catalog read beside each report.
Checking as each fork starts would have put that read on the hot path.

## An ordinary branch with a claim

A writer that was recorded before its fork was made ordinary could be elected afterwards, and kept its claim. No answer was wrong, but the branch
showed as ordinary and would not fail over. The request now waits for that writer's start before it has the claim released.
