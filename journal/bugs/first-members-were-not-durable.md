# A writer could start on first members that were not durable

**Seen.** In reading the code, not in a cluster. In a directory store, a put of `first-members/` that is interrupted before the sync of its folder
leaves an object that a power cut can take away. With an old catalog after that, a written timeline [could pass for unwritten](old-catalog-empties-a-fork.md).

**Cause.** The next wake took "it exists" for "it is durable".

**Fix.** `WalSearch::create` makes an object that it finds durable, for first members as for endings. That writes no data, so it needs no room.

The other create-if-absent puts were read, and need no change. The first put into a folder syncs the store's root, and so the cluster's mark. A page server
takes an existing manifest for a failure. An image's writer finds its own manifest only after a retry by the S3 client, where what is seen is durable.
Editions are put unconditionally.

**Test.** `first_members_that_only_exist_let_no_writer_start`, on a store that fails to sync. It cuts no power.

**Cost.** A wake that finds the object makes one more sync of a folder, or on S3 a HEAD and a GET, and fails as unavailable if they do.
