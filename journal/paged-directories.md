# Directories in pages

An imported tenant of 2 TB has 244 million keys in 30,000 layers. It took 3,500 scattered updates a second, and a busy primary
writes 20,000. A key's first delta in a memtable needs the length of its chain. That look-up decoded the whole directory of a layer, on one
thread, and the image's directories took 8 GB decoded against a cache of 1 GiB.

## The roofline

A look-up needs a key's *links*: two fingerprints of 16 bits and a depth. Only a read needs to know where the blocks are.

| What | Least bytes | For 2 TB | Stored now | Before, decoded |
|---|---|---|---|---|
| A key of an image: consecutive, all links alike | 0 | nothing | 0 | 10 |
| A scattered key: its gap, and its links | about 5.5 | 1.3 GB for a run with every key | about 6 | 10 |
| A block: its checksum and length | 6 | 0.7 GB | about 8 | 32 |

So ingest into an image needs no I/O at all, if keys are stored apart from blocks. History is different: a week leaves about 16 runs, and
those that hold most keys do not fit in memory. A page of 4 KiB costs about 2 µs from the kernel's cache, and about 100 µs from
a flash disk (an estimate). With uniform updates a look-up passes three or four such runs, so 50,000 records a second would be 200,000 reads a second with
20 in flight. Four look-ups of 32 loads each leave room for that.

## Options

| Option | Verdict |
|---|---|
| More threads alone | Not built. At 310 µs a record, 50,000 a second take 15 cores. |
| One compact directory, searched in place but loaded whole | Not built. It suits an image (30 KB), but a run of history has 200 KB for each look-up. |
| Pages of 256 keys, each with its blocks | The first plan. An image would have 950,000 pages, whose overhead in the cache alone is 300 MB, and each look-up would read 1 KB of checksums that it does not need. |
| Keys and blocks in separate tables, with pages bounded by bytes | Chosen. All 8,192 keys of an image's layer are one page of 30 bytes, inside the index. |
| A Bloom filter for each layer | Not built. It is a fifth of the size of the exact pages, so it would help only once runs outgrow memory and the kernel's cache. The format has a version for it. |
| Measure no chain at ingest | Not built. It gives up the bound on replay. |

A page packs each column as its distance above a straight line. That one rule covers consecutive keys, two keys to a block, and offsets
that grow evenly, and any row can be read by itself. Stretches of keys, which the old form had, are not needed.

The manifest keeps the extent and checksum of the whole directory, and adds those of the index. That costs 6 bytes a layer. In return,
merges, scrubs, prefetch and residency did not change, and a cold read fetches the directory with one request as before.

An image is never rewritten, so old directories had to become fast too. They are packed in memory in the same way when they are
loaded. The keys then take under 500 bytes a layer and stay in the cache, while the blocks are evicted.

## Figures

`cargo run --release -p silt-layers --example scattered`: 244 million keys with the directories of an import, the default memory, uniform updates, and
flushes, uploads and merges running. The machine had a load of about 40 on 32 cores, so trust the processor times more than the rates. The files
were in `tmpfs`, where every read takes a hop to another thread.

| Code, layers | Records a second | Processor for each | The first 90,000 after a restart |
|---|---|---|---|
| before | 2,100 to 3,000 | 310 to 340 µs | 30 s |
| now, old layers | 68,000 to 230,000 | 9 to 17 µs | 7.7 s |
| now, new layers | 72,000 to 184,000 | 9 to 19 µs | 1.0 to 1.6 s |

Each is one run, of ten million records for the last two, and the ranges are over its tenths. The format gains the factor of 25 in processor time.
The four tasks were not timed apart. With them ingest kept 2.5 cores busy after a restart, and 1 to 2 later, merges included.

A run of 100 million records, whose history has directories of about 600 MB in 6 to 15 runs, took 63,000 to 132,000 a second, at 13 to 31 µs each.
**After a restart its first 90,000 took 9.1 s**, since each record then loads a page from most runs. A Bloom filter would not shorten that, as it is cold too.
Reading the directories of the newest runs ahead, in large pieces, is the next thing to try.

### On a cluster

`scripts/bench-sparse.sh /dev/shm/sparse --size 2TB --turn 24s`, once, on 32 quiet cores, at `f7fe8d47`: one shard, and the files in `tmpfs`. Every answer was right.

| Figure | Before | Now | Goal |
|---|---|---|---|
| Ingest of a backlog after a restart, records a second | 3,500 | 61,700 | 50,000 |
| Updates a second by 64 sessions, until all is ingested | | **9,500** | 50,000 |
| A fork's first answer beside 7,300 updates a second: p50, p99 | | 59 ms, **799 ms** | p99 250 ms beside 20,000 |
| The same just after all page servers restart, the worst of three | 24.7 s | **3.7 s** | 2 s |
| The page server's peak memory | | 1,271 MiB | 2,053 |

The earlier figures are from another machine and a script with the same tenant. The backlog was only 57,000 records.

Ingest no longer limits the sessions: its threads took 0.2 to 0.6 of a core at most, and two thirds of the machine was idle. Each update misses a page, and
in a run at 192 GiB the sessions waited for that in 98% of the samples. The profile is flat but for waking threads. Why 64 misses at once take 6.7 ms each,
when a whole query takes 1.3 ms alone, was not found, and neither was the cause of the forks' tail. One suspect is `tmpfs`, which refuses reads without waiting, so
that each read goes to a blocking thread twice: for the page of blocks, and for the block.

## Wrong guesses

- The first search built a whole key from five columns at each step, and was 35% of all processor time. Passing over the columns that a page shares mended that.
- To ask for a cold chain's blocks at once, the walk first guessed from depths where the chain ends. That asked for blocks below a cut. One bit
  for each key, whether the layer has only deltas of it, makes the answer exact.
- Look-ups on other threads were to update the memtable themselves. But an aborted task can run on after its caller has given up the lock on appends,
  and would then put an image in the wrong place. So they only read.
