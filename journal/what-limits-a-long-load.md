# What holds a long load to 90 MB/s

`far.sh bench bulk --writers 6` should write 200 MB/s of WAL. After [the merges were mended](long-loads.md), it had not loaded 19 GiB in 200 s.
**The goal is still missed, and no change in the table was kept.**

## Measurements

One run of each, with release builds on an idle virtual machine of 32 AMD EPYC cores. The last three rows are from a second such machine. Rates are the lowest and
highest growth of `silt_compute_log_bytes_total` between samples, 5 to 10 s apart. Each run was stopped at a set time, so none has a report: the times of
the forks and the migrations are not known. No fork failed.

| Change | Load seen | WAL, MB/s | The host's `wal` thread is busy | Page server's peak, MiB |
|---|---|---|---|---|
| None | 58 s | 78 to 89 | 70% | 835 |
| All files in memory | 146 s, about 13 GB | 75 to 107 | 73% | 2,057 |
| The same, 3 GiB | 36 s | 90 to 102 | 74% | 1,808 |
| The same, and `SILT_INGEST_LAG_MAX=100GiB` | 31 s | 83 to 96 | 74% | 1,854 |
| On disk, and single pages of WAL gather for 200 µs | 16 s | 73 to 82 | 66% | 473 |
| That, and `wal_writer_delay=1ms` | 26 s | 92 to 114 | 77% | 808 |
| Those, and `wal_buffers=64MB` | 15 s | 100 to 102 | 79% | 572 |

Ingest was within 8 MB/s of the writer in every sample, refused no append, and did not slow as the load grew. Of 1.29 million evicted pages, 27 were read back.

The page server's limit is 2,048 MiB. Peaks are the kernel's `VmHWM`. Why they are so much higher with files in memory was not looked into, and no run on disk passed 5 GB.

## Where the limit is

All six backends together used 1.1 cores. In 59% of the samples a backend slept on a lock, and for a quarter of the time one of them was blocked on the full WAL socket,
under `WALWriteLock`. The one thread that reads that socket checks each record, and encrypts and sends the WAL to three acceptors. It takes about 8 ms for a megabyte,
whatever the size of the appends, so **its roofline is about 130 MB/s**.

A profile of that thread, in a debug build on a busy machine, had 49% in the kernel, 15% in checking records, 11% in `memmove` and 5% in encryption.
The kernel's share includes `far.sh`'s network devices, so a real network may do better.

Ingest would be next. Its threads also took 8 ms for a megabyte, which allows 250 MB/s only if the two overlap fully. In the last row the throttle had begun to act.

Since then, pages are gathered after all, and [bulk appends are sent from each acceptor's own task](sending-bulk-wal.md).

## Wrong guesses

- **The throttle, or the shared disk.** Without either, the rate rose by a tenth.
- **Small appends.** With full WAL buffers Postgres writes a page at a time. Gathering those cut the acceptors' requests from about 3,800 to 1,000 a second, and gained nothing.
- **That relinking spares a load most of its merges.** In 13 GB of WAL no layer was relinked, and merges wrote 14.9 GB for 6.5 GB that were flushed.
  With six tables, a young run has about a layer of each, so every layer holds a table's end. That explains two levels of merges. The third was
  [a fault](bugs/no-layer-was-relinked.md), which was mended after these runs.
