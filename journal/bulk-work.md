# Scans and table rewrites

The slowest pull-request runs are those that rewrite a large table, and other tenants' commits are
slower meanwhile. And a cold scan ran at 250 MB/s. All figures are from one otherwise idle 8-core VM
that held the whole cluster. It drifted by a fifth within minutes, so compare only within a table.
[The patch](bulk-work.patch), against `572794a`, has the switches for the options that lost.

## A cold scan

`silt bench cold --size 200MB --selects 1`, three rounds, in ms. Stock Postgres, whose files are in
the kernel's cache, took 20 to 30.

| Design | Scan |
|---|---|
| Read ahead 1 MiB, as one request | 914, 805, 922 |
| 4 MiB, in requests of 256 KiB | 247, 253, 318 |
| 8 MiB, in requests of 512 KiB | 265, 263, 265 |
| 4 MiB in 256 KiB, and no huge pages | 187, 186, 193 |

We expected replay to be the cost, as a bulk-loaded page is some sixty records. But in a profile of
such a scan 58% of the busy time went to the kernel clearing pages for our nodes, and replay's
largest function took 3%. Touching new memory is dear in this VM. So we did not store images of
bulk-loaded pages, and looked for memory that need not be touched. Page servers had just given up
huge pages for another reason. They also kept each scanned page twice, as records and replayed, while
the host kept it a third time. Later, with the machine slower:

| Design | Scan |
|---|---|
| No huge pages; 1 MiB as one request | 504, 507, 550 |
| 4 MiB in 256 KiB | 247, 245, 242 |
| The same, and page servers keep no replayed page | 205, 199, 235 |

So a page server now leaves a batch of 16 keys or more to the host's cache. To make that free the
next time, it stops at a version that the host holds, before any replay. The price is that each host
has a scanned page replayed for it once. Before and after all of this, alternately:

| | Before | After |
|---|---|---|
| `--selects 1` | 467, 491, 465, 451, 459, 463 | 207, 174, 185, 184, 188, 178 |
| The default, 5,000 selects first | 120, 91, 92 | 90, 76, 72 |

The goal of 1.5 times stock is still missed, at 8 and 3.5 times. The second line is not a truly cold
scan: reading around the selects' misses has brought much of so small a table to the host's cache.

## A rewrite

Adding a stored column to 150,000 rows with three indexes took 471 ms on a new fork: 243 in Postgres,
118 in the kernel and 110 waiting. A trace of context switches put 75 ms of waiting on a lock, which
we take for the log's buffers being full, and 15 on requests about files. The host takes 2 to 3 ms
for each MiB of log, close to the pace at which Postgres makes it. In a later trace that wait was
only 17 ms, and the rewrite no faster.

Medians of nine rewrites, in ms, in two series:

| Change | Rewrite | Why it was not kept |
|---|---|---|
| None, first and last | 439, 454 | |
| `wal_buffers` of 8 and 16 MB | 421, 398 | every start clears them, and every compute holds them |
| `wal_writer_delay` of 1 ms | 398 | 2 ms gave 426, 502, 495 against 463, 479, 510 when repeated |
| `wal_compression=lz4` | 443 | no gain |
| No parallel index builds | 475 | slower |
| None | 477 | |
| No strict limit on the kernel's backlog of writes | 453 | that limit protects the scratch |
| `FUSE_HANDLE_KILLPRIV_V2` | 454 | within the drift |
| Huge pages for the host and Postgres | 470 | no gain |

Sort files cost 1.5 ms of waiting, so they stay in the mount, where their limit holds. Sending long
messages from a task instead of the FUSE thread gave 445, 524, 477 against 463, 479, 510.

**Nothing that we kept makes the rewrite itself faster.** [A later attempt](bulk-writes.md) did.

## Commits beside it

A small commit waits for one bulk batch at an acceptor, and that was a write of 1 MiB. Here 1,000
single-row commits a second run beside back-to-back rewrites. Three alternating rounds, in ms:

| Longest write and batch | Commit p90 | Commit p99 | Rewrite |
|---|---|---|---|
| 1 MiB | 3.0, 3.1, 3.1 | 5.5, 5.6, 6.1 | 436, 436, 500 |
| **256 KiB** | 1.8, 2.0, 2.1 | 4.7, 4.3, 4.6 | 463, 479, 510 |
| 128 KiB | 1.7, 1.9, 2.0 | 4.6, 4.6, 4.8 | 509, 553, 522 |

That trades 6% of a lone rewrite for its neighbours, so we let the main job decide:
`pr-run --runs 130 --rate 18000 --tenants 2`, with seeds 1 and 2, once each.

| Design | Excess p90 | Excess p99 | Primary's commit p99 |
|---|---|---|---|
| As before | 489, 312 | 979, 469 | 10.5, 6.2 |
| Short reads, writes of 1 MiB | 586, 297 | 1,211, 467 | 11.3, 6.4 |
| **Both short** | 439, 310 | 763, 458 | 8.5, 5.9 |

It is no worse, and perhaps better; two runs cannot say more. The goal for commits beside runs is
still missed. One cost was not measured: when a long write holds other sessions' commits, each of its
pieces waits for a majority in turn, and there are now four times as many.

Not tried: a journal file of its own for bulk log, so that no small commit shares a thread with it;
and sparing a fork the write-back that the kernel forces when its last backend closes its files.
