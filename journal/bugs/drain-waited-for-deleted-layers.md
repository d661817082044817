# Drains waited for layers that were gone

**Found by** a model's outside test of layers and page servers.

**Seen.** After a purge during an upload, or a kill soon after a merge, a shard stayed "downloading" for days. Drains did not end,
and `silt tenant warm` failed.

**Cause.** A page server's list of resident layers could name deleted ones: a saved list is up to 10 s old, and an upload under way
put a purged timeline back. The download passed over "not found", but the layer still counted as lacking.

**Fix.** When a layer cannot be fetched, the download reads its timeline's manifest, and takes that list, or drops the timeline if it has none.
A deleted timeline cannot become resident for ten minutes.

**Undone.** At first a listed layer that object storage had lost counted as done too. A model's review of that fix drained the server that had its last copy, and `main` no longer started. Such a drain waits.

**Considered, and not built.** To hand over after any stall. While object storage is down, that would move a shard from the only disk that has it.

**Cost.** One manifest is read for each timeline with a missing layer, in each round of a download.

**Tests.** `a_download_ends_if_listed_layers_were_merged_or_purged_and_not_if_lost`, `work_under_way_does_not_make_a_deleted_timeline_resident_again`.
