# A fork could fill its host's memory for good

**How it showed.** A shell in a fork mapped the indexes of its page caches and read them. The host then held 1.5 GiB more,
also after the fork was deleted.

**Cause.** An index was a sparse, sealed file in memory with room for all of `--page-cache`. Reading a mapping of it fills
its holes, and the seal kept them from being punched again.

**Fix.** [The index is no longer shared](fork-read-later-writes.md), and has only the cells that are in use.

**Test.** `no_file_with_holes_outlives_a_compute_that_mapped_it`.
