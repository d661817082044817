# Active shards stay on page servers' disks

## The problem

In a traced run of 2,000 tenants at 76ae5b6, the ten slowest runs spent 2.7 s in 86 serial requests to S3. All tenants and all
uploads shared one clock over a disk cache of fixed size, and only a timeline under half of it was ever fetched whole.

**The roofline.** At 30 ms a request, seven of them use up the goal of 250 ms. A run on a large tenant makes over 60 dependent
reads with random keys, so no policy that holds part of it will do. The only count that meets the goal is zero.

## The design

The controller tells a shard's owner of each start. The owner pins the lineage's layers by their ids, downloads those that it lacks, and
follows each change to the list. [Later](partly-resident-shards.md), pins became ranges of chunks, and a shard could be kept in part. See [the manual](../docs/capacity.md#active-tenants-on-page-servers-disks).

| Question | Chosen | Rejected, by reasoning and not by trial |
|---|---|---|
| Who remembers what is active? | the page server, in one unsynced file for each shard | a catalog row, which would add a write to every start |
| What makes a shard active? | a call from the controller; reads only renew it | any read: one hedged read would have a second server download terabytes |
| Does a fork that is not started count? | no | an idle branch must cost only its row |
| What is pinned? | whole timelines | only what the head needs: without a survey of keys, that may be any run |
| Who wins a full disk? | the smallest of those used within six hours; a newcomer must be half an incumbent's size | the latest use: two tenants used in turn would download each other out for ever |
| How is a victim found? | a second-chance queue that pinned chunks leave | the clock, whose hand would pass 13 million pinned slots of a 2 TB disk under one lock |
| How does a standby follow? | it reads the manifests at a start, at most every 10 s | ingesting there too, which doubles the work; or a timer, which an idle tenant must not have |

The index of chunks is now by layer, which takes it from about 80 bytes a slot to 32: 512 MiB for 2 TiB.

A merge's output is pinned before the timeline lists it, up to 95% of the cache. Otherwise a large merge would evict its own first layers.

## A wrong guess

The cache first left a fifth of the *free* space. Each spilled layer would then have moved the limit, and a shrinking cache drops its last
slots, pinned or not. The reserve now counts spilled layers as free.

## Gain and cost

A resident tenant's pages take no request: `page_servers::residency` reads a whole fork after deleting every layer from object storage,
after a neighbour's scan, a failover and a move. The cost is one download of each active tenant, or two from 1 GiB on, and a call for each start that nobody waits for.
