# Uploads into an empty mount point were confirmed

**Seen.** With the volume of a directory store unmounted, page servers, acceptors and imports wrote into the mount point.
The catalog confirmed that, acceptors trimmed, and the commits were gone once the volume was back.

**Cause.** The only guard was a health check, up to 5 s old. Page servers looked at it only to claim a shard, and
controllers not at all. An empty listing of the mount point also passed for "never uploaded" and "all deleted".

**Fix.** [Each request checks the mark](../../docs/internals/objects.md), in one place for all roles. The library's directory
store goes by path, so a mount could change between check and write. Ours does both through one descriptor. It also fails a
listing on a file that it cannot examine, where the library left the file out.

**Tests.** `an_empty_mount_point_takes_nothing_and_denies_nothing`, `a_mount_that_goes_and_returns_within_a_put_loses_nothing`,
`a_bucket_that_has_lost_its_mark_confirms_nothing_and_denies_nothing`, `no_log_is_moved_to_an_empty_mount_point` and
`nothing_is_uploaded_to_an_empty_mount_point`. Each failed with the check switched off.

**Cost.** On S3, one more small GET for each put, listing, miss and series of deletions; so one more round trip to open a
timeline. Not measured. While the volume is away, no timeline opens.
