# An acceptor that was removed and rejoined voided a restored cluster

**Found by** a model's review of the fix for [an acceptor that joined after a backup](later-acceptor-voided-a-restored-cluster.md). Release 0.2 has it too.

**Seen.** An acceptor was removed before a cold backup, and rejoined with its directory after it. When it started beside the restored cluster, all three restored acceptors gave up their disks.

**Cause.** Its object, its mark in the catalog and its marks on peers all outlive `silt node remove`. So the backup knew a disk of which it had no copy.

**Fix.** A removal retires the disk, by raising its mark in the catalog as far as it goes. If it comes back, it is set aside in `given-up`, and the node rejoins as a new member, which no earlier backup knows.

**Not chosen.** Deleting the object and the mark leaves the peers' marks, on which they would deal with it before a controller had judged it.

**Cost.** A removed acceptor that rejoins counts as a disk given up, and leaves that directory to delete.

**Left open.** Nothing is retired by a controller of 0.2, by a catalog whose witnesses have not been heard, or by one that has ever accepted a loss. The last two may not know of WAL on the disk that a rescue needs.
Nor is a disk that [a fork of a rescued branch waits for](removal-retired-the-last-disks.md).

**Test.** `log::undone::a_disk_that_was_removed_before_the_backup_and_rejoined_spoils_no_restore`.
