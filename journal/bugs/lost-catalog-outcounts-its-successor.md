# After one restore, another backup could pass for current

**Seen** in tests. While puts failed, a catalog's edition rose with each attempt. That catalog was lost, and the cluster went on from an earlier
backup. A later backup of the lost one then had the higher edition. It passed, undid confirmed changes, and gave a shard's generation out again.
So did a copy that was restored between a slow raise's listing and its commit, if it was just one edition behind.

**Cause.** A count orders only the copies of one history.

**Fix.** Each start of a controller puts a random id in the catalog, and then in object storage. A catalog that lacks one is refused.
A raise that took over half a second lists again before its put. If its edition is there already, it marks the catalog as old.

One backup that is restored twice was safe before: each accepted loss has a higher edition, and so higher generations.

**Tests.** `controller/src/tests/restores.rs`.

**Cost.** A row, `starts/`, and an object, `catalog-editions/start-ID`. A start takes three more listings, a commit, a put and a deletion. Earlier
releases ignore both, so an old catalog that was accepted under one of them must be accepted again after the upgrade.
