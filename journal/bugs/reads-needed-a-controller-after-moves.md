# Reads needed a controller once all acceptors had been replaced

**Found by** a model's outside test of the log.

**Seen.** A compute outlived its three first acceptors. With no controller, and the page servers restarted, its reads failed with "Input/output error".

**Cause.** Its credentials name the first members for its whole life. A page server could learn of others only from one of those, or from a controller.

**Fix.** A page server that gets no WAL, and no answer from a controller, reads the last [ending of a move](move-ends-both-ways.md) from object storage.
Endings that 0.2 wrote have no seal, and are left out: a damaged list would outrank the true one.

**Considered, and not built.** To renew the members in the credentials. That leaves half an hour, and acceptors take signed members on trust.

**Cost.** In that state only, a listing every 2 s for each such timeline. The page server may pass on an ending that a dead controller never put in the catalog.
That ending counts anyway, but the next controller then searches for the members as after an old catalog.

**Test.** `a_compute_that_has_outlived_its_acceptors_reads_without_a_controller`.
