# Overflow stopped light writers when puts failed, and left its objects behind

**Seen.** In tests of [overflow](ingest-waited-for-a-claim.md). With a store that could be read but not written, two heavy
timelines took all the memory for unflushed data, and every other timeline's ingest stopped. And merged overflow stayed
in object storage, as did that of a closed timeline: for good, if the branch had been purged meanwhile.

**Cause.** A flush that could not overflow failed, though half of the disk was free, and nothing held its writer back. Only an
owner deleted overflow.

**Fix.** Such a flush goes to the disk, and the timeline overflows no more until a trial put of a layer's size succeeds. An
overflowed layer is deleted when it is dropped, as a local file is.

**Tests.** `a_store_that_takes_no_puts_stops_only_the_heavy_writers_and_only_for_so_long` and
`it_is_deleted_once_it_is_merged_or_its_timeline_is_closed`. The model now also runs on cramped disks, where drafts are
uploaded and readers overflow.

**Cost.** One trial put in five seconds for each timeline whose overflow has failed. What a server leaves by crashing, or
fails to delete, still waits for an owner, or for the purge of its branch or tenant, or [a later sweep](overflow-after-a-purge.md).
