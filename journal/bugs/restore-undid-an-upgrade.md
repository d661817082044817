# A restore of the catalog undid a finished upgrade

**Found by** a model's outside test of the operator's tools.

**Seen.** The catalog was lost soon after `silt upgrade finish`, and restored from a snapshot from before that. The cluster was at version 3 again, and nothing said so.
A new tenant forgot its replication origins at a stop. A page server of 0.2 was let in, and left an origin's progress behind for good.

**Cause.** Only the catalog held the version, though it describes what is in object storage and on nodes' disks.

**Fix.** The finish also puts an empty object in `cluster-versions/`, and fails until it has. Accepting an old catalog first raises its version to the newest of those.
The migrations that this makes due run again, as they would after another finish.

**Not chosen.** A snapshot at the finish would not cover a backup of etcd, or an earlier snapshot that the operator names. A put before the commit
could finish an upgrade that was refused.

**What is left.** A controller of 0.2 does not read those objects. So do not start one on a catalog from before the finish, except in a restore of the whole cluster.

**Cost.** The finish needs object storage. A restore lists one more folder.

**Test.** `a_restored_catalog_neither_finishes_an_upgrade_nor_undoes_one`.
