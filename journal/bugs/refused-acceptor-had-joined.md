# A refused acceptor has already joined

**Open.** Found by a model's outside test of the operator's tools. 0.2 has it too.

**Seen.** An acceptor that starts under a new name on another's disk exits, but stays in the list of nodes. `silt upgrade wait` then fails until that name is removed, as its error advises.
One that is refused for another cluster's disk stays in the list too.

**Cause.** Heartbeats begin in `Node::start`, before the disk is checked.

No fix was tried: the disk's name could be checked first, and heartbeats could carry its cluster's id.
