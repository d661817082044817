# A split waited for a download that had ended

**Found by** splitting a tenant from 4 to 8 shards under writes, while its owners caught up on merges after a controller's outage.

**Showed** as a split that failed after a minute with "pageserver-1 has stopped downloading". Repeating it worked, and no answer was wrong.

**Cause.** A future shard lists its predecessor's layers. When the predecessor replaces one on the same server, it takes that layer off the disk. If the future shard's download has ended by then,
it lacks the layer, and only its next use would begin another. But the controller only asked how far it had got. A download that ended at a failure had the same effect, in a drain too.

**Fix.** After 2 s without progress, the controller repeats its first request. The page server then reads the newest manifests and downloads what it lacks.

**Cost.** One listing for each timeline in use, every 2 s while a download stands still.

**Test.** `a_split_begins_a_download_again_that_ended_with_a_layer_lacking`. It hides the layers for a moment, since a merge cannot be timed from outside.
