# A shard keeps its own stripes, and as much of them as fits

## The problem

With a sparse import of 2 TB in two shards, each page server held the whole image, so shards divided no disk. And [residency](resident-shards.md) was all or nothing:
with a cache of a quarter of the tenant a read took 47 ms, for a directory and then a block.

## The design

| Question | Chosen | Rejected, by reasoning unless it says otherwise |
|---|---|---|
| How does a shard get only its part of an image? | it pins ranges of chunks, which it finds in each layer's directory | an image for each shard, which would not help old imports, nor the halves of a split; a table of stripes in the manifest, which is a new format and leaves old layers out |
| Are those ranges kept over a restart? | yes, after the other fields of the shard's file, where 0.3 does not look | reading 30,000 directories at each start, with the data unprotected meanwhile |
| How are overlapping pins counted? | each layer lists its pinned ranges, with a count | a count for each chunk, which makes the cache's index an eighth larger |
| Who gets the disk? | directories, then the smallest tenants whole, then equal parts | equal parts alone. With room for 100, tenants of 90 and 1,000 would get 50 each, and both would miss the goal of a run, which takes zero waits |
| What is the head's data? | the newest layers | the versions that the head reads. They lie beside their history in nearly every chunk of a merged run, and finding them takes a pass over all runs' directories |
| When does a place change? | in steps of 1/256 of the room, and it grows only at a use | exactly, which would pin a large shard's layers anew at every upload of any tenant |

Directories get at most half of the room ahead of others' data. Otherwise one huge tenant could displace all small ones.

The plan adds up shards' needs, and does not see that two shards of one image on one server share chunks. It is only consulted when the pins that exist do not fit, and then errs towards keeping less.

## A wrong guess

"Directories first" was to be enough for one wait. But a sparse layer has about 670 KB, and its directory lies in one or two of its six chunks. At 2 TB the directories' chunks
would take about 6 GB of 20, more than a quarter. So a read that lacks the directory of a layer of up to 1 MiB fetches the whole layer with that one request, and such a layer's directory is not kept apart.

## Gains, each by itself

| Change | Measured with | Before | After |
|---|---|---|---|
| Pins by stripe | an import of 284 MiB of layers in four shards, `silt tenant warm` | 284 MiB on each of four servers | 75 to 80 MiB |
| Kept in part | the same with `--disk-cache 24MiB` | nothing kept | 18 to 19 MiB |
| That, and small layers fetched whole | `silt bench large --sparse --size 6GiB`, waits for S3 in a read with a quarter on disk: mean, most | 1.3, 3 | 0.9, 1 |

The last row's "before" is somewhat too high. Its query also read the next page, and a block across two chunks counted as two waits although it took one request.

Each start used to visit every layer three times under residency's one lock, which took 12 ms at 2 TB: to compare the lists, to look for what is lacking, and to report. It now compares the runs' addresses,
and a shard that was found complete stays so until its pins change or the cache loses some pinned chunk. That was not timed. An upload or a merge still visits every layer of its shard.
