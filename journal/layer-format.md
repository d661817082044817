# Runs, blocks and compression

## Runs instead of a map of rectangles

Layers that each cover any range of keys and positions need a two-dimensional index, which must be
rebuilt when a timeline opens. We keep *runs*: stretches of positions that do not overlap, each a
sorted list of layers. Finding a layer is a binary search in each run, and opening is decoding a
list: a synthesized manifest of 2 TB (131,072 layers) opened in 42 ms at best, and in 93 to 522 ms
in eight runs side by side on a machine at four times its capacity.

The price is rewriting. Merging six at a time, a simulation of 50,000 flushes (the test in
`compaction/plan.rs`) stays within 30 runs and six rewrites of each byte. We did not build a
levelled variant.

A key's versions may span blocks and layers, because one bookkeeping key gets a version for every
record. Finding one of its 3 million versions took 2 to 4 µs.

## Compression and block size

14,954 real pages (a table of prose, UUIDs and times, and its two indexes), written as an image and
then read one in sixteen. CPU time of one thread, one run each, at a load average of 130 on 32
cores. Reads include the page faults of a growing cache and are noisy: the two LZ4 32 KiB figures
repeated as anything from 46 to 98 µs.

| | Ratio | Write, a page | Read from the object | Read from the disk cache |
|---|---|---|---|---|
| LZ4, 16 KiB | 1.76 | 15 µs | 39 µs | 34 µs |
| LZ4, 32 KiB | 1.84 | 15 µs | 46 µs | 67 µs |
| LZ4, 64 KiB | 1.88 | 16 µs | 137 µs | 162 µs |
| zstd 1, 16 KiB | 2.20 | 26 µs | 47 µs | 39 µs |
| zstd 1, 32 KiB | 2.27 | 27 µs | 113 µs | 135 µs |

We began with 32 KiB and moved to 16: it costs 4% in size, and a random read decodes and caches half
as much. zstd would store a fifth less for 1.7 times the CPU on every flush and every rewrite. The
main job is judged by latency on shared cores, so we took LZ4. [The patch](layer-format-zstd.patch) is the
alternative, and is the first thing to try if storage cost comes to matter more.

## A disk cache without locks or recovery

The disk cache is one file of 128 KiB slots. Each block's checksum is in its directory, not beside
it, so a slot that was reused under a reader fails the check like any other damage and is fetched
again. That removed pinning altogether. We did not make the cache survive a restart.

## Reads

Cached, with 32 KiB blocks, in the quietest run (load average 82):

| Read | CPU |
|---|---|
| a page of the image | 0.9 µs |
| a changed page at the head, replayed before | 1.8 µs |
| the same, the first time (up to 64 records in 8 layers, blocks not yet in memory) | 24 µs |
| the hottest page at any position | 6 µs |
| a page that none of 500 ancestors changed | 39 µs |

The last grows with depth, at about 75 ns an ancestor. We left it: it is less than a round trip.
