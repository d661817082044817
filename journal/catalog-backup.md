# Backing up the catalog continuously

The runbook told operators to copy the catalog now and then. At 6,000 branches an hour, an hourly copy
loses thousands of them, and lists history that garbage collection has dropped since. The options
were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Rebuild names from marker objects beside the layers | a fork is one catalog write, and would become an object's write too |
| A whole snapshot every minute | tens of megabytes a minute at the customer's size, and still a minute behind |
| Each controller logs its own commits | etcd's order between controllers is lost, and so is a commit whose reply was |
| **One scan, and then the store's own feed of changes** | needs etcd's watch, and a hook in the embedded writer |

The scan is not of one moment. The feed starts before it, and the chain counts only once the feed has
passed its end, as with a base backup and WAL. "Has passed" needs no revision from either store: the
controller raises the edition row, and waits to see that row in the feed. The same wait lets garbage
collection know that the backup has its horizon.

Every controller writes a chain. With a leader alone there would be a gap at each change of leader,
and a controller that deletes would depend on another's progress.

## What happened after the last object

| It may have been | Danger | Remedy |
|---|---|---|
| a horizon raised, a branch reclaimed | the backup lists what is gone | deleting waits for the backup |
| a shard claimed | an object's name is used twice | generations jump |
| a fork's first writer | it comes back empty | [its WAL is looked for](an-old-catalog.md) |
| a timeline moved from ABC to ABD | the restored catalog moves it to ABE under the same generation, and AD and BE are both quorums | before a change, the newest membership is taken from a quorum of it, under a new generation |
| a branch deleted, reset or restored | its old state takes writes | it cannot: the seal comes before the reply |
| a fork made | it is lost | accepted: a fork takes 2 ms, and must work while object storage is down |

Two of these were faults of the old way too, found while filling in the table. Memberships were not
thought of at all. And generations jumped by a constant, so one backup used twice gave the same ones
out twice; they now jump to a multiple of the edition.

Tombstones do not wait for the backup beyond 2 s, or deleted forks would fill the acceptors while object
storage is down. A restore is a command and not a controller's flag: a flag stays in a file, and the next
mistyped etcd namespace would then make a second catalog.
