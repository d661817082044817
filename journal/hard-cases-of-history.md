# The hard cases of history, measured

Three cases decide whether history stays cheap: a hot page, thousands of branch points, and a tenant
far larger than its page servers. This is their first measurement on a whole cluster.

Each benchmark ran once, in a release build, with the cluster's directory and object storage in
memory (`/dev/shm`), on 32 cores that other work kept at a load of 80 to 175. So the counts and sizes
below can be trusted, the times are pessimistic in processor and optimistic in disk, and the ratios
of times are rough. `hot-page` and `history` ran before the layers' block size was halved.

## `silt bench hot-page`

One page, updated 50,000 times along a line of branches, and read at 2,000 random old positions.

| Branches | Records replayed, p50 / max | Layers visited, max | Read, p50 / p99 | A page written once, on `main` | p99 ratio |
|---|---|---|---|---|---|
| 5 | 31 / 64 | 2 | 0.50 / 6.4 ms | 0.68 / 7.9 ms | 0.81 |
| 500 | 29 / 64 | 2 | 3.2 / 9.0 ms | 0.88 / 6.3 ms | 1.44 |

The goals were at most 128 records, and a ratio of at most 3 through five branches. Both are met, but
the ratio says little: reads go through the HTTP API, and a ratio below one shows that replay is lost
in that path's noise. Through 500 branches a page written once takes as long as the hot page (3.0 ms
at the median), so depth costs about 2.5 ms whatever is read. We suspect the lineage, which a
controller loads and sends with each request and a compute presents only once, but did not profile
it. The first SQL read of the hot row on a new compute had medians of 3.7 and 1.4 ms, over 20 forks.

## `silt bench history`

5,000 branches, 20 ms apart, from a primary paced at 20,000 records a second. One in 25 was written
and forked again. Nine in ten were then deleted at random.

| | |
|---|---|
| Survivors, each checked against the model after the caches were emptied | 513, all right |
| Stored before, and after cleanup | 260 MB, 164 MB |
| Distinct page versions that the survivors show, at 8 KB each | 2,065 MB |
| Stored over readable (goal: at most 1.5) | 0.08 |
| The primary's commit p99, without and during cleanup (goal: at most 1.5 times) | 13.3 ms, 12.5 ms |

The first goal turned out to be too easy: versions are stored as compressed records, so even the 260
MB before cleanup would have met it. The honest figure is that deleting 90% of the branches freed 37%
of the bytes. The likely reason is that survivors lie a fraction of a second apart, so that the
records between two of them take less room than a page for each. The commit figure rests on only
542 commits, as the cleanup took 1.2 s.

## `silt bench large`

21.5 GB of text in four tables over four shards and two page servers, whose memory and disk caches
came to a tenth of that together. It was read back by a new compute with empty caches, and every row
was checked.

| | |
|---|---|
| Load and upload | 25.5 MiB/s |
| Stored bytes per live byte | 0.67 |
| A random row by key, p50 / p99 / max | 2.5 / 20 / 180 ms |
| Scan of everything | 320 MiB/s |
| A page server's peak memory | 1,195 MiB of 1,280 |
| Opening a shard whose manifest lists 2 TB (synthesized; the layers do not exist) | 68 ms |

The memory limit is the 256 MiB cache, plus 512 MiB for what is unflushed, plus 512 MiB allowed for
replies, merges and the allocator. The first two are enforced. The third is an estimate, and this run
used most of it. The load is slow; page servers showed no ingest lag when we looked, and we did not
find out what held it back.

## Two things that went wrong

A long run once logged that a layer was damaged, and never again. We first looked for a race between
cleanup and a merge: 7 GB of churn with a cleanup every second showed none. Deleting six tenants in the
middle of their cleanups showed it once. The layer was missing because its tenant had just been
deleted, as a benchmark does when it ends. Our first cure, asking the catalog, was itself a race;
[the review](review-of-history.md) has the second.

The test of a replaced page server passed with the generation check planted out. Its successor had
cleaned up too, so the zombie knew no layer that was still in use and could do no harm. The successor
now only uploads and the zombie is told to clean; with `SILT_PLANTED_BUG=trust-own-generation` the
test fails on a deleted layer.

## Again, after the speed work

All three ran once more on commit `0462533`, side by side on the same 32 cores, with little else
running and still in memory. Every answer was right.

| | |
|---|---|
| `hot-page`: most records replayed, through 5 and 500; p99 ratio through 5 | 64, 64; 0.92 |
| `history`: stored before and after; over readable | 207 MB, 153 MB; 0.09 |
| stored over live, once no branch is left, which does need cleanup | 0.39 |
| the primary's commit p99 during cleanup, over without | 1.15 |
| `large`: load; scan; a random row's p99 | 115 MiB/s; 766 MiB/s; 11 ms |
| a page server's peak memory; opening 2 TB of metadata | 1,131 MiB of 1,280; 90 ms |

## On a real disk

`history` had only run with its files in memory. On an 8-core VM with one disk for everything,
**a primary's commit p99 during cleanup misses its goal of 1.5 times**: 3.0, 3.4 and 4.1 on `28d9033`,
or 3.2 to 4.5 ms against 1.1, and 3.1 on the earlier `b522c52`. The cleanup lasts two seconds, and the
p90 hardly moves. The cause is object storage on the acceptors' disk. With only that directory moved
into memory the ratio was 1.01, against 4.56 in the next run on the same machine. So a cluster on S3
should not see it, and we have made no attempt to pace the flushes of a local directory.

`hot-page` replayed at most 64 records, at 1.0 times the p99 of a page written once through 5
branches, and 4.3 to 4.5 times through 500. `large` does not fit that VM's disk; in memory it
[broke its memory limit](cold-scans.md#the-result) until that was mended. All reports are in
[`storage.jsonl`](../docs/results/storage.jsonl).
