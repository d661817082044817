# Open: two old disks at once lose commits

**Seen.** In `scripts/open-bugs/two_old_disks_lose_commits.py`. With the controller and acceptor C down, the disks of A and B are copied, and both then save a commit.
The host and the page server die, and A and B come back on the copies. The branch opens without the commit, and nothing reports it.

**Cause.** A disk that may be old [counts once it has heard all its peers](../../docs/internals/log.md#lost-and-old-disks), which is enough while old disks are a minority.

**No fix keeps the commit.** It must be acknowledged once A and B have flushed it, and at that moment nobody else need have it. Both copies are then destroyed.

**No fix always notices.** Take a second history, in which the machines of A, B, the host and the page server lose power at the moment of the copies, and nothing is committed. In both, the host and the page server
come back on empty disks, as they may. Every disk is then the same in the two. The second has only tolerated faults, so the branch must open with no operator, and so it opens in the first.
To tell them apart, a node that keeps its disk must hear of each commit before it is acknowledged. With C down that is the catalog or object storage, and commits must wait for neither.
This is an argument, and not a test.

**What narrows it.** Peers and the catalog keep [marks of each disk](../../docs/internals/acceptor.md#old-copies-of-the-disk). A mark from after the copy exposes it, and the branch then waits for a rescue.
