# Long loads: merges that keep up, and smooth backpressure

## The problem

One `INSERT … SELECT` loop wrote 125 MB/s of WAL, with S3 20 ms away. After about 3 GB ingest stopped. At the end of 13 GB it
was 6.8 GB behind, and forks of the head failed for three minutes. With S3 at 0 ms nothing stalled, so the cause was waiting.

- A merge read 1 MiB at a time from S3, though the disk cache had it, and waited for each put: 25 MB/s. A tenant had one merge turn.
- Merges rewrote every byte at every level, even of a table that only grew.
- Ingest ran freely up to 64 runs, and then stood still until a merge ended.
- After 2 s of that the writer took the page server for dead and dropped its throttle. Readers had a second server ingest the same WAL.

## The roofline

200 MB/s of WAL is about 800,000 records and 100 MB/s of layers. That is six puts a second, so S3's latency matters only
if requests follow one another. A merge is LZ4 both ways, which a core should do at 100 to 200 MB/s of stored bytes.
Ingest of one timeline is two threads, one decoding and one appending.

## What changed

| Change | Gain by itself |
|---|---|
| Merges read the disk cache, and verify it | no GET in a merge of recent runs |
| Key ranges side by side, each with reads in flight | 120 layers in at most 25 round trips, or 50 with no local copy; one range at a time took 72 and 110 |
| Uploads overlap | 20 layers in at most 10 round trips |
| Layers that overlap nothing are relinked | at most 8 of 95 layers of a growing table are rewritten |
| A page server delays appends from 40 runs on, by the cube of its nearness to the limit | ingest that outruns S3 settles below the limit, so readers see progress and stay |
| The writer is steered to a lag of half a second | in simulation its rate stays within 40% of that of uneven ingest |
| [Eviction by digest](eviction-by-digest.md) | 10 pages read back for 52,352 evicted |

`tests/store/merges.rs` and `storage/pace.rs` hold these counts.

## At size

One run of each, with a release build on an idle machine of 32 cores:

- `examples/measure.rs` on 8 cores merged 1,734 MB from the disk cache at **785 MB/s**, into a store in memory that answers after 20 ms.
- `far.sh bench bulk --bytes 19GiB --writers 6` ran at about **90 MB/s, and misses the goal of 200**.
  [The limit is on the compute host](what-limits-a-long-load.md).

## Options that lost, and wrong guesses

- **Relinking by bounds alone** would relink nothing. The layer that holds the end of a table goes on into its index, and so encloses all
  that is appended later. Its directory has to be asked, and key ranges must be able to cut through it.
- **Relinking layers that share their boundary page** would spare the first level too. But several writers share several pages, and both layers must then hold
  the same erasures. So one writer's load is still rewritten once, and that of several writers [at least twice](what-limits-a-long-load.md).
- **A put that gives its turn back** overlaps more, but nothing then bounds the layers in memory. There are twice as many turns as threads instead.
- **A reply that says "alive, slow down to X"** was the plan. A server that never stands still needs none: its progress is that reply.
  One that is stuck, as without S3, must not hold commits, so the throttle still ends after 10 s.
- Merges used to begin only when an upload had ended. With a backlog of 45 runs that was too late, as the test of slowing showed. They now begin after each run.

## Cost, and what is left

Up to 16 key ranges are in memory, each with a layer and 12 MiB of reads. A merge no longer notices a damaged object of which it has
a good copy, or that it relinks; scrub does. Deleting a merge's input holds up the next upload. A merge is still published in one step,
so one that loses its owner starts over.
