# A starting controller marked an empty mount point as the cluster's

**Seen.** A controller started while the store's volume was unmounted. Every node's check then passed, and commits were lost.

**Cause.** Every start claimed any unmarked store.

**Fix.** A store is marked only while the catalog has no image, and only by the controller that made the catalog. Without
the second rule, two controllers of a new cluster could mark two directories. Any other controller waits for the mark.

**Tests.** `a_cluster_that_has_stored_something_adopts_no_empty_store`, `only_one_controller_marks_a_new_clusters_store`.

**Cost.** A new row, `founder/`. If that controller is lost for good between its first two writes, start another under its name.
