# A shard that was kept in part pinned layers that nobody reads

It came with [partly resident shards](../partly-resident-shards.md). No answer is wrong.

**Problem.** An import of 505 MiB had a disk cache of 300 MiB, and one of its tables, of 125 MiB, was scanned four times by new computes on an empty host.

| MB read from object storage | First scan | Second | Third | Fourth |
|---|---|---|---|---|
| Release 0.3, which keeps nothing of such a shard | 140 | 0 | 0 | 0 |
| Kept in part | 133 | 125 | 128 | 132 |
| With the fix | 130 | 0 | 0 | 0 |

**Cause.** The shard pinned its newest layers in 80% of the cache, whether or not they were read. All layers of an import are equally old, so it pinned those with the lowest keys. What was read shared the other 20%.

| Option | Verdict |
|---|---|
| Pin only the directories of a shard that does not fit, and leave the rest of the disk to the cache | It is a small change, and never worse than 0.3. But nothing else is downloaded ahead of a move, and one large tenant's scan evicts another's young runs |
| Download the newest layers once, but let eviction take them | A scan then evicts the young runs that nearly every read visits. Small layers have no pinned directory, so a read would wait once for each |
| That, but the newest quarter of a timeline's data stays pinned | Chosen |

**Fix.** Older data is pinned only until it has arrived. Its room then becomes a *loan*: it still counts as the shard's when places are divided, and eviction may reuse it. The shard's file says which layers are lent, so a restart downloads none of them again.
That needed no second kind of pin in the cache.

**Cost.** `bytes_on_disk` of such a shard counts what was downloaded, and not what is still there. One tenant's scan can evict another's older data, as in 0.3.

**Test.** `old_pages_that_are_read_take_the_place_of_newer_ones_that_are_not` reads a hot set of half the disk again, also after a restart. That took 472 requests, and takes none.

It was checked again on a real cluster, with a shard of 391 MiB that SQL had written, a disk cache of 200 MiB and no cache on the host. New forks scanned its oldest table.
The first scan read 64 to 66 MB from S3. Each of the next three read 63 to 70 MB before the fix, and under 1 kB with it. After a restart of the page server, one scan read 25 MB, and the next under 1 kB.

**What that brought.** `with_a_quarter_on_the_disk_a_read_makes_at_most_one_request` then failed in 7 runs of 16. A block lay in two chunks, of which one was on the disk and unread, so the other's arrival evicted it.
A read now marks the chunks that it has before it asks for the rest, and the test passed 24 of 24. The first guess, that only small layers were affected, was wrong.
