# An old shard's upload held up the new shards for five minutes

**Found by** splitting a tenant just after a controller's outage, with a backlog of WAL and a small `--spill-disk`.

**Showed** as uploads of the branch that stood still for 300 s, with "the local disk's share for layers that await upload is used up". No answer was wrong.

**Cause.** An old shard's upload had begun before the switch, and waited for ingest. That could not go on, since the old shard cannot upload to make room, and the new ones had had its WAL trimmed.
The wait kept the old shard in memory with its spilled layers, so the new shards had no room either. The controller starts no second upload of a timeline meanwhile.

**Fix.** When a page server lets go of the old shards, their uploads stop waiting and fail as superseded.

**Cost.** None.

**Test.** `a_split_ends_an_old_shard_s_upload_that_waits_for_ingest`.
