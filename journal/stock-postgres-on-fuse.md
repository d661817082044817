# Stock Postgres on FUSE

## The problem

A compute must send its log to acceptors and read its pages from page servers. Neon patches Postgres
to do that, and carries the patch through every release. We wanted the distribution's binary, so the
seam had to be the file system calls.

## FUSE or `LD_PRELOAD`

These figures come from throw-away prototypes written before this code. They passed files through to
a local disk, with no network and no scratch. Medians of three runs, on a shared 32-core VM.

| | Native | FUSE, tuned | `LD_PRELOAD` and a daemon |
|---|---|---|---|
| Start to first query, 128 MB buffers (ms) | 44 | 68 | 51 |
| `pgbench -i -s 20` (s) | 2.5 | 4.5 | 3.6 |
| TPC-B, 1 / 8 clients (tps) | 1,050 / 5,948 | 1,029 / 6,147 | 977 / 5,556 |
| Cold 256 MB scan (ms) | 189 | 240 | 1,871 |
| The same, 500 µs added to each request (ms) | | 292 | 22,575 (one run) |

The hop costs about the same, but with FUSE the kernel supplies the cache, read-ahead and prefetch.
The prototypes also found the two traps that shape the code. With the write-back cache on for log
files, 200 commits were acknowledged and one write arrived, so log files bypass it. After a failed
flush, local recovery brought the failed commit back, so a failed compute is thrown away.

## What was decided while building it

- **Only stored files are in the mount.** The data directory is local, with links into the mount.
  Lock files, sockets, configuration and shared memory cost no request.
- **A launcher process for each compute.** The host is large and threaded, so it should not fork,
  and something must outlive it to clear up. As root, the postmaster is the first process of a
  namespace, so a busy backend dies with it.
- **Spares wait in the mount's handshake.** The kernel holds every request until the host answers
  its first message. So a postmaster can be started with no branch, and needs no code to pause it.
- **No cache is shared between siblings at first.** Forks of a busy parent are at different
  positions, so few pages are provably the same. Their *names* repeat, though, so a new compute
  fetches what the last few read while its Postgres starts.

The figures below are from this code, release build, on a 32-core machine that other work kept at a
load of 60 to 160. Compare only within a table. Each cell is the median of 25 forks, in three
alternating rounds, in ms.

| | Connect | First select | Small migration |
|---|---|---|---|
| Spares and anticipated reads | 65, 53, 67 | 7, 8, 8 | 16, 16, 18 |
| No spares | 71, 70, 82 | 8, 11, 7 | 15, 22, 16 |
| No anticipated reads | 65, 82, 76 | 20, 25, 24 | 36, 49, 48 |

With 10,000 more tables, connecting took 69 ms against 75 before them.

## Bulk writes

A table rewrite took three times as long as on stock Postgres. A backend that finds the log's
buffers full writes out just one 8 KiB page, and here each such write is a FUSE request and three
sends. The log writer, which writes long runs, woke only every 200 ms. Three runs each, a million
rows, everything in memory, in seconds:

| | Create table | Rewrite it |
|---|---|---|
| Stock | 2.0, 1.8, 2.5 | 1.4, 1.1, 1.4 |
| `wal_writer_delay` 200 ms | 4.1, 4.4, 4.7 | 3.9, 3.4, 4.2 |
| 5 ms (chosen) | 1.5, 2.5, 1.6 | 1.6, 1.6, 2.0 |
| 5 ms, with 1 MB of `wal_buffers` for a quicker start | 2.0, 2.7, 2.5 | 3.2, 2.3, 2.3 |

Two more settings were tried on a rewrite of 150,000 rows with three indexes, acceptors on disk,
median of seven: 631 ms as is, 679 with `wal_compression=lz4`, 581 with 16 MB of `wal_buffers`, 592
with both, and 392 for stock in memory. Compression gained nothing. Larger buffers gained 8%, but
Postgres clears them at every start and they add 12 MB to every compute, so they were left alone.

## Wrong guesses

- **That a large, untouched buffer is free.** The FUSE library asks for 16 MiB of zeros for each
  thread, and the allocator cleared recycled blocks: 30 MB a compute, until a burst of forks got the
  host killed at 14.6 GB. Those blocks now come straight from the kernel, and huge pages are off.
  With 100 idle computes the host uses 2.3 MB and three threads for each; its Postgres takes 19 MB.
- **That niceness decides who runs.** In that burst, primaries lost their majority for want of
  processor time. Linux was sharing processors between sessions first. Every backend makes its own,
  while all nodes of a local cluster had one between them. Each node now has its own, and raises it.
- **That Postgres never reads its log.** It does, to finish a prepared transaction.
- **That a user needs no name.** With a user id of its own, one regression test failed: Postgres's
  client library looks the name up. Each compute now has a private `/etc/passwd`.

## What it still costs

One client's `pgbench -S` took 0.05 ms a statement on the compute's own socket, as on stock
Postgres, and 0.16 to 0.18 ms through the gateway and the host. Those two relays, not FUSE, are the
price of a warm read.
