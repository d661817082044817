# A written fork could not start again without object storage

**Found by** a model's outside test under single faults.

**Seen.** S3 froze. A fork was made and written, but neither its next compute nor its own fork started until S3 was back.

**Cause.** A fork's first compute reads only its parent. The next makes a page server open the fork's own timeline, which waited for a listing of manifests, though there were none.

**Fix.** After a second without an answer, the server asks the acceptors. If one has trimmed nothing, the timeline starts at its fork, like a reader that had opened it before any upload.
It looks for a manifest in the background, and again if the WAL is trimmed under it.

**Considered, and not built.** To go by the catalog's uploads: a compute's lineage does not have them, and an old catalog lacks some. To start at the fork without asking: a timeline
whose WAL is trimmed would gain nothing, and would give up its resident layers.

**Cost.** None while object storage answers within a second. Otherwise the first read waits that second. A branch that has been uploaded, and that this server has not had open, still needs its manifest.

**Test.** `a_written_fork_starts_again_and_is_forked_while_s3_hangs`.
