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
should not see it.

`hot-page` replayed at most 64 records, at 1.0 times the p99 of a page written once through 5
branches, and 4.3 to 4.5 times through 500. `large` does not fit that VM's disk; in memory it
[broke its memory limit](cold-scans.md#the-result) until that was mended. All reports are in
[`storage.jsonl`](results/storage.jsonl).

## Pacing cleanup

We tried a pause of a second after each layer written, and of a quarter after each deletion
([the patch](hard-cases-of-history-pacing.patch), with `SILT_PACE=1000`), and **did not keep it**.
The runs were `history --branches 2500 --interval 25ms`, alternately, on one disk and 24 cores that
other work kept at a load near 100.

| Seed | Unpaced: cleanup; commit p99 during, and without | Ratio | Paced | Ratio |
|---|---|---|---|---|
| 1 | 1.8 s; 11.2 and 6.8 ms | 1.65 | 9.5 s; 8.0 and 7.2 ms | 1.12 |
| 2 | 4.2 s; 11.3 and 9.8 ms | 1.14 | 10.0 s; 9.3 and 5.4 ms | 1.72 |
| 3 | 0.2 s, too short to have rewritten much; 5.1 and 6.6 ms | 0.78 | 9.7 s; 10.3 and 8.2 ms | 1.25 |

The noise is larger than the effect, so this shows only the cost. A plainer probe on the same disk
flushed 4 KiB every 2 ms while another process wrote and deleted eight files of 16 MiB, in eight
alternating rounds:

| The other process | Takes | The probe's p99 |
|---|---|---|
| does nothing | | 3.9 ms |
| flushes each file whole, as cleanup does | 2.0 s | 8.4 ms |
| the same, paced | 11.9 s | 4.8 ms |
| flushes every 256 KiB | 2.0 s | 4.7 ms |

So pacing might meet the goal, but by spreading the same flushes over six times as many commits, and
it would hold the cleanup of a large tenant to 16 MiB a second on S3 too. Flushing in small pieces
gains as much and takes no longer. It is the thing to try next, and needs a directory store of our
own, since the library's flushes a file only at its end.
