# Splitting a tenant

A tenant's shard count was fixed when it was made, so the only way to spread one that had grown to 2 TB was
to export and import it. The layers were ready: a key's shard is a hash modulo the count, so with a multiple of
the count each new shard takes its keys from one old shard, and a layer's record names the shard that stored it.
Three things were open. The options below were weighed on paper; only the chosen ones were built.

## When does the split happen?

| Option | Cost |
|---|---|
| Stop the old owners, write a manifest for each new shard of each timeline, then switch | Up to 10,000 timelines times 64 shards of writes while nothing uploads; a state in the catalog for each step; forks made meanwhile |
| Split each timeline by itself | A child reads its ancestors on the same shard, so a lineage would have several counts at once |
| **One transaction on the owners' row; timelines follow when they are next used** | A shard with no manifest lists its predecessors' too |

The third needs no new protocol. The rule for replacing an owner already says that a successor lists manifests after
its claim, and that a replaced owner can only add objects. It never needed there to be just one successor. So there is no
step at which to crash, and siblings need not even start from the same manifest.

The count was copied into every timeline's row and every compute's signed credentials. Those copies now mean "the count
that the tenant began with", which never changes and bounds the search for predecessors. So a tenant that was never split
makes no extra request, and one that went from 1 to 16 makes four more listings, side by side, until it has uploaded.

## Who frees a shared layer?

| Option | Cost |
|---|---|
| A reference count for each layer in the catalog | 130,000 rows for 2 TB, and a transaction for each merge |
| The owner that drops a layer reads its siblings' manifests | The newest manifest may be a zombie's, which lists less than the one that a successor started from |
| **Each owner reports what its confirmed manifest lists; the controller deletes the rest** | Space returns only with a garbage collection |

What a shard inherits only shrinks from one confirmed manifest to the next, so a report never goes stale in the dangerous
direction, and the deletion needs no lock.

Left alone, one shard might rewrite a large old run while its sibling never does, and those keys would be stored twice for
good. So every shard copies its keys out of a run once the horizon passes the run's start. Siblings share the horizon, so they all
let go in the same collection. The price is that the tenant is rewritten once, at its first collection after a split.

## How do readers learn of it?

Hosts already get routes every second, so the number of routes became the count. The first plan stopped there, and missed
the clients that are never told: an export that runs for hours, and a cache's fill that outlives its compute. Serving old shards for
ever from the new ones would have put a second path into every read. Instead a client whose request stalls asks a page server for
the routes. Nothing rests on its being quick, since a missing manifest was never taken for "no writes": an old shard is right or silent.

## Found on the way

- The old shard's survey of garbage counts its siblings' bytes. Kept, it would have put off a new shard's next rewrite until that had
  grown to the old shard's size. It is dropped on inheritance.
- A catalog restored from before a split would have revived the old shard, whose owner then deletes layers that the new shards'
  manifests list. Each claim now leaves a note of the count in object storage.
