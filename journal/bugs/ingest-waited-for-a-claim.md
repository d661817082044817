# A page server that had claimed nothing needed a controller to go on

**Seen.** By reading, after [merges had stopped waiting for the catalog](merges-waited-for-the-catalog.md). A page server
that restarts while no controller answers cannot become an owner. Its ingest stopped at half of `--spill-disk`, and a running
compute's reads with it.

**Cause.** Only an owner's upload freed spilled layers.

**Fix.** While a claim gets no answer and object storage does, layers that the disk has no room for are spilled to object
storage. They are trusted no more than local files. Listing them in a later manifest would spare a copy, but another owner may be
about to delete them.

**Tests.** `a_server_that_has_claimed_nothing_ingests_beyond_its_disk_without_a_controller`, and `layers/tests/store/overflow.rs`.

**Cost.** Those layers count towards the storage limit until they are [deleted](overflow-without-puts.md).
The owner copies them once more, and ingest may wait for that.
