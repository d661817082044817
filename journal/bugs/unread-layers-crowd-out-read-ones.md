# A shard that is kept in part pins layers that nobody reads

**Open.** It came with [partly resident shards](../partly-resident-shards.md). No answer is wrong.

**Problem.** An import of 505 MiB had a disk cache of 300 MiB, and one of its tables, of 125 MiB, was scanned four times by new computes on an empty host.

| MB read from object storage | First scan | Second | Third | Fourth |
|---|---|---|---|---|
| Release 0.3, which keeps nothing of such a shard | 140 | 0 | 0 | 0 |
| Kept in part | 133 | 125 | 128 | 132 |

**Cause.** The shard pins its newest layers in 80% of the cache, whether or not they are read. All layers of an import are equally old, so it pins those with the lowest keys. What is read shares the other 20%.

| Option | Verdict |
|---|---|
| Pin only the directories of a shard that does not fit, and leave the rest of the disk to the cache | It is a small change, and never worse than 0.3. But nothing else is downloaded ahead of a move, and one large tenant's scan evicts another's young runs |
| Download the newest layers once, but let eviction take them | It keeps both gains. It needs a second kind of pin, and a way to report what has left without fetching it again |

Neither was tried.
