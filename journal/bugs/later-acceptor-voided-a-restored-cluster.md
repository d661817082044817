# An acceptor that joined after a backup voided the restored cluster

**Found by** a model's outside test of the operator's tools.

**Seen.** The catalog, object storage and three acceptors were put back from a cold backup. A fourth acceptor, which had joined since, started on its own disk.
All three restored ones gave up theirs. The rescue then lost commits made since the restore, or followed them with commits that the restore had undone.

**Cause.** Timelines, terms and LSNs all come again after a restore, and nothing said which history a disk was from. Its marks exposed the others, its membership
passed for a newer one, and its WAL for the longest.

**Fix.** Disks [enrol in object storage](../enrolled-disks.md). A used disk that neither the catalog nor object storage knows is given up before it has shown a mark,
answered a controller or named itself in a heartbeat. So no rescue sees it.

**Cost.** One request to object storage at each start, which nothing waits for while a controller answers, and an empty object for each disk.

**Tests.** `log::undone`, and `disks_that_joined_after_a_backup_spoil_no_restore` in the simulation, with the planted bugs `undone-disk-counts` and `catalog-alone-judges-disks`.
