# Acceptors trimmed on an object that was only listed

**Seen.** A directory store's disk failed between a put's rename and the sync of its folder. The put failed, but the object
was listed, so all three acceptors dropped that WAL. After a remount the object was gone.

**Cause.** `archive::reach` took a listing for proof, in an offload and in a rescue.

**Fix.** It syncs the folder of each object that it counts. A put syncs all folders above before it names a folder's first
object, even if it did not make them, so that one sync is enough.

**Tests.** `an_object_that_is_only_listed_does_not_count`, `an_object_in_a_folder_that_cannot_be_synced_is_not_durable`.

**Cost.** One `fsync`, or two small requests to S3, for each object that a peer has put.
