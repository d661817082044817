# Forks waited for S3 after an earlier failure

**The problem.** In [the run of all single failures](../single-failures.md), one fork waited 5.8 s for a frozen S3. Four more freezes under load did not repeat it.
That freeze had come 8 s after a zone's, so single operations were timed on six tenants, with S3 frozen 8 s after another fault was mended.

| Earlier fault | Fork of the past | Run at the head | Fork of a branch that was never started |
|---|---|---|---|
| none | 0.8 s | 1.0 s | 0.9 s |
| a page server frozen for 6 s | **over 4 s**, for two tenants | 2.4 s, for the same two | 0.9 s |
| a controller frozen for 6 s | 1.2 s | 1.5 s | **over 4 s**, for all |

**The first cause** fits the benchmark, which forks only written branches. A failover gives a shard to a server that opens nothing until it is asked.
The former owner comes back, and still holds the shard. A compute turns to it after 1.5 s. But the controller stayed with the new owner, since that answered pings.
It now also asks the next server once a read has taken 1 s. A scrub is long by nature, and is not repeated for that.
The cost is that an owner which is far behind in ingest makes the others ingest too.

Warming each shard as it moves would save the 1 s and the 1.5 s. But only the failed server knows which of its shards were active.

Test: `a_fork_of_the_past_gets_past_a_new_owner_that_waits_for_object_storage`.

**The second cause.** A branch without members counts as unwritten if object storage has no first members for it, or if the same witnesses have confirmed every
change since it was made. A lost controller has the witnesses appointed anew, so each older branch needs that read again.
It keeps an old catalog from dropping commits.

Under each new lease, a controller now makes those reads in the background, four at a time. From then on the witnesses stand for them.
The cost is a scan of the timelines, and a get for each that has no members. An outage that begins before that has ended still stops such branches.

To have one appointment vouch for the one before would cost less. But it needs a stored record of how that ended, which an old copy would have too, and so does not help a controller that has restarted.
One listing in place of the gets may be cut short in a bucket with versioning.

Test: `an_unstarted_branch_needs_no_object_storage_although_a_controller_has_failed`.
