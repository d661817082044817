# Splitting a tenant

A tenant's shard count was fixed when it was made. One owner then needs every directory of a 2 TB tenant, and its largest merge can reach 1.9 TB.
A tree that was never released (`f173feb`) had a split. This is its design, written again for today's layers, which have holds, overflow, rescues,
sealed manifests and merges in sections. The options were weighed on paper, and only the chosen ones were built.

## When does the split happen?

| Option | Cost |
|---|---|
| Stop the old owners, write a manifest for each new shard of each timeline, then switch | Up to 10,000 timelines times 16 shards of writes while nothing uploads, and a state in the catalog for each step |
| Split each timeline by itself | A child reads its ancestors on the same shard, so a lineage would have several counts at once |
| **One transaction on the owners' row; timelines follow when they are next used** | A shard with no manifest lists its predecessors' too |

The third needs no new protocol, since the rule for replacing an owner never needed there to be just one successor.
It also gave the preparation for nothing: a future shard is a reader that finds its predecessor's manifest, so it can download and follow the WAL before the catalog knows of it.

## What differs from the old tree

| Question | Then | Now | Why |
|---|---|---|---|
| Which counts? | any multiple, up to 64 | doubling, up to 16 | The counts of a tenant form one chain. With notes for both 2 and 3, one of them from a lost catalog, a restore could not tell which is true. |
| How far back does a shard search? | to the first count, which was part of a timeline's name | it halves the count while that is even | Layers need no first count, and the saved lists of resident shards keep their format. A tenant that began with an even count pays one more round of listings to open a timeline that has no manifest. |
| How does a call name a shard? | number and count | the same byte, with codes from 64 on | Reads are in the compact encoding, so a new field means a second form of four calls for as long as release 0.3 is supported. |
| How does a client that hears no controller learn the count? | a page server asked a controller for routes | a page server reads the note in object storage | Reads must not need a controller. The routes need not be right, since any server reads any shard. |
| Inherited surveys | dropped | divided, with the siblings' share as garbage | They say which bytes only forks read. Without them the storage limit would blame production for those. |
| Merges | copied the siblings' keys | drop them | Sixteen shards would each have copied the whole of a run. |

## Who frees a shared layer?

| Option | Cost |
|---|---|
| A reference count for each layer in the catalog | 300,000 rows for 2 TB, and a transaction for each merge |
| The controller reads each shard's newest manifest, and then checks its generation | One process reuses a generation. A put of its earlier owner can land late, and list less than the manifest that the next one started from |
| **Each owner reports what its confirmed manifest lists; the controller deletes the rest** | Space returns only after a cleanup or a measurement |

The first plan collected only after cleanups. But a young tenant has none for a week, so the layers that its merges replaced would have counted towards its next split.

## The last copy of WAL

- An owner that puts a hold then looks for a successor's manifest, and one of the two sees the other. After a split that manifest is in another folder, and the old owner cannot know which.
  So the collector lists layers first, and holds afterwards, and deletes only what the first listing showed.
- An old shard in a server's memory can no longer get a generation. The first idea was to leave a gap in the generations, so that it could upload as a zombie.
  It was simpler to let a new shard become a reader of the old one's runs: taking ownership already ingests again whatever a reader has beyond the manifest.

## Wrong guesses

- The model first failed with "out of date here". One shard had freed the image at a horizon that its sibling had not uploaded. A controller never raises the horizon that far, so the model now follows that rule when several shards are at work.
- The saved list of a resident shard was named by its number alone, so releasing `0-of-1` would have deleted the list of `0-of-2`.
