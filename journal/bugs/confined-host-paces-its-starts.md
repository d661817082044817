# A host on a few idle cores paces its starts

**Open. Found by** a model's review; no run is on record.

**Seen.** A host that is confined to a few cores starts computes more slowly while the rest of its machine is busy.

**Cause.** It goes by the load of the whole machine, and not by that of its own cores.

**Tried.** No fix, and no reproduction.

**Test.** None yet.
