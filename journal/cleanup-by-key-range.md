# Cleanup works in key ranges, and publishes each

## The problem

Cleanup read all runs below the horizon twice in one stream, and replaced them in one step. With S3 20 ms away, clusters showed 7 to 15 MB/s.
For 1 TB stored that is 19 hours or more and a second terabyte, from zero after any failure, in a call that ended after 6 hours.

## Where a range's survivors go

Runs are stretches of positions, so a part of the keys cannot simply be replaced. Only the last option was built.

| Option | Why not |
|---|---|
| A new run grows from the lowest key, and the old ones shrink | Every range must move, with or without garbage. |
| Survivors stay in their own runs | Each piece leaves a small layer in each of up to 30 runs. |
| Layers are listed with narrower bounds than they have | One object appears twice in a manifest, which deletion, residency and sizes would all have to know. |
| Survivors go into the oldest run | Chosen. Reads and merges need order only for each key. The manifest says how far runs may overlap. |

A layer that reaches out of the folded pieces is written again without their keys. That is up to two layers of each run for each stretch of folded pieces.

There is no cursor to resume from. Each section has its own survey, and one that was just done estimates too little garbage, so the next plan leaves it out.
That also finds a busy table in a large tenant, which one estimate for all keys hid until a fifth of everything was garbage.
A survey keeps about 256 positions, or 5,000 branch points in 500 sections would make a manifest of 20 MB.

## Speed

`examples/cleanup.rs` has 2.5 GB of page images that compress to half, a third of them garbage, and no disk cache. Its store is in memory and answers
after 20 ms, with no limit on bandwidth and no cost for HTTP. Release builds took turns on 8 cores, and the host was busy in the third turn.

| MB/s of stored bytes | Before | By key range |
|---|---|---|
| Cleanup | 21, 21, 18 | 276, 264, 216 |
| Scrub | 595, 541, 510 | 3,224, 2,214, 1,715 |

"Before" also lacks the merges' read-ahead, so the first row is the gain of both. It missed the goal of 500 MB/s, and not for lack of processors: a whole run,
loading included, used 26 core-seconds in 23 s. A piece divided its 12 requests among all runs, though few had its keys, so each had one in flight.
They are now divided among those few. One run of a release build on 8 cores then gave **804 MB/s**, and 3,292 for a scrub. On a simulated clock, which counts only waits, it took 1.5 GB from 326 to 924 MB/s.

The roofline for waits is 8 pieces with 4 to 12 requests of 1 MiB each 20 ms, or 1.6 to 5 GB/s. Puts and directories are awaited in line, and a piece is read until
a fifth of it has proved garbage and then read again, 1.6 times in all here. Holding the survivors in memory would save that, at up to 1 GB for a tenant.
Chains of WAL records cost replay on top, which this program does not have.

## How each cost grows

The first two rows are medians of those runs, on made-up manifests. The others are worked out, for pages that compress to half and one shard.

| Stored | 20 GiB | 200 GiB | 2,000 GiB |
|---|---|---|---|
| Opening a shard | 43 ms | 46 ms | 80 ms; at worst 199 |
| An upload with its manifest, as once for each section | 44 ms | 52 ms | 146 ms; at worst 405 |
| A cleanup of everything, at 804 MB/s | 27 s | 4.5 min | 45 min |
| Work lost by a failure, and extra room | at most 4 GiB | the same | the same |
| A scrub, at 10 Gbit/s | 17 s | 3 min | 29 min |
| All directories if decoded, at 26 bytes a page | 130 MiB | 1.3 GiB | 13 GiB |
| Directories that a list of changes loads | at most 512 | the same | the same |

A database of 2 TB is about half of the last column. Shards divide each row.

Directories were never outside the memory cache's limit: they are evicted like blocks, and come back from the disk cache. Packing them into 12 bytes a page
would still not fit a large tenant's into 1 GiB, so it was not done. On a shard that does not fit its disk, a cold read waits for the directory and then for the block.

A list of changes used to be "everything" beyond 512 layers. It now uses the bounds of the narrowest layers in place of their directories.
A bulk write's layers are dense, so little is added: in the test with over 1,000 layers, no key at all.
The first version loaded directories ahead in a stream that nothing polled while blocks were sifted. The model test hung on two seeds in about 200, so they are loaded in batches.
