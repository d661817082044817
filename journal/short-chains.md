# Cutting chains of records at ingest

## The problem

A page updated 50,000 times must be read at any old position, through any number of branches, with
at most 128 records replayed. Images made by compaction cannot promise that: they come late, and a
branch that adds a few records to its parent's long chain never looks as if it needed one.

## The choice

Ingest counts each key's chain, and stores the version that would make it too long as an image
instead, before the position can be read. The catch is the first record for a key in each memtable:
the count continues from older layers or from an ancestor, and finding it is a random read in the
path of ingest.

We considered keeping only the deepest chain of each block, beside a Bloom filter, and dropped it on
paper: a cold key inherits its hot neighbour's depth, so every bound creeps up to the limit. Instead
a layer's directory lists every key with its depth, at ten bytes a key in memory. That also replaced
the Bloom filter, and answers scans.

Measured with `examples/measure.rs`: 3 million records of 64 bytes, skewed over 50,000 pages, each
also writing a bookkeeping key. Times are the appending thread's CPU time, from one run of each
variant side by side, with 32 KiB blocks, on 32 cores at a load average of 130. The same default
build ranged from about 1.0 to 1.4 µs between runs, so trust the counts more than the times.

| Depth comes from | Append, a record | Parts loaded | Chunks fetched |
|---|---|---|---|
| the directory | 1.43 µs | 9,924 | 224 |
| reading the chain | 3.15 µs | 26,342 | 1,017 |

## Why 64

| Limit | Append | Images | Stored | Hottest page, any position |
|---|---|---|---|---|
| 32 | 2.11 µs | 64,144 | 332 MiB | 12.2 µs |
| 64 | 1.43 µs | 25,726 | 267 MiB | 11.0 µs |
| 128 | 1.19 µs | 10,280 | 234 MiB | 14.0 µs |

Stored bytes include the base image. Replay in this benchmark only copies bytes, so real reads
depend on the limit more than these do.

128 is cheapest but has no slack, and slack is needed. Cleanup turns some versions into images, so a
server that reads a parent from before a cleanup and one that reads it from after cut later chains
at different places. A child counted on one and read on the other can have up to two chains' worth.
We saw this while designing, not in a run; the model test holds every read to twice the limit.

## What went wrong

- After a batch failed halfway through (object storage was down), a key could be listed twice as
  needing an image, and the second attempt indexed past its versions. The model test hit it within
  twenty seeds in each of ten processes. The list is now a set.
- One process in ten then hung. Reading the code showed a cycle: a merge of spilled runs held the
  timeline's publishing lock and waited for a turn, while the cleanup that had the turn waited for
  that lock to reload a manifest. Local merges now take the turns of flushes, the same seeds pass,
  and the model test has a deadline on its simulated clock.
