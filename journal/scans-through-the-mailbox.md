# Scans take cached pages in larger batches

## The problem

A scan or key selects on a new fork whose host has the pages should take at most 1.1 times what stock Postgres does. With [the mailbox](mailboxes.md)
a scan took nearly twice as long. **These changes narrow the gap for scans, and do not reach the goal.**

All figures are from a debug build of the host on an overloaded machine. The scan is `sum(abalance)` over pgbench's 33,000 pages at scale 20,
without workers, nine times in turn with a restarted stock Postgres. Times for a page are from `perf record`.

## What each change gained

| | The mailbox's thread, µs a page | The scan's best and median, ms | Stock's | Load average |
|---|---|---|---|---|
| Before | 5.1 | 259, 283 | 144, 155 | about 10 |
| 64 pages an answer; one lock and one `pread` for 16; no zeroing | 2.8 | 202, 232 | 145, 201 | about 10 |
| A batch's cells of the index are loaded together | 1.8 | 242, 429 | 180, 247 | about 80 |

The index was a surprise: each lookup waited for memory in turn, and that cost more than the `pread`. Lookups fell from 0.21 to 0.10 of the
time in Postgres's own code. The rest of the last row's fall in µs is the machine's varying speed, and its scan times show only that a fork yields to other work.
Indexing in place of `zip` in the copy gained nothing.

## The roofline

| µs a page | |
|---|---|
| Postgres's own code | 2.3 |
| `pread`, which stock pays too | 0.45 |
| The checksum | 0.14 |
| Into the mailbox, a word at a time. The same loop takes 0.19 in the library, which is optimised | 0.52 |
| Out of the mailbox, and on through the buffer for read-ahead | 0.19 + 0.26 |
| Context switches | 0.33 |
| Lookups, for the hint and for the read | 0.25 |

The goal leaves about 0.3 µs for so cheap a scan. A mailbox needs at least the checksum and two copies, which are 0.5, and an optimised
build should now add about 1.4. Keys to encrypted slots would need the checksum and 0.4 to 0.9 µs to decrypt, so they would miss the goal too.
They would also hide reads from [eviction](eviction-and-fills.md), and were not built. What could reach it is a thread that prepares the next batch
on another processor while Postgres works. That has not been tried.

## Key selects

They are unchanged. 10,000 lookups in one statement took a median of 317 ms against stock's 184, which is 13 µs more for each.
A single page takes two context switches, and only keys to slots would save those.

`silt bench cold --size 150MB --selects 3000`, at a load average near 90, gave 8.4 times stock for selects and 3.3 for the scan. Its selects were as slow without the pages
on the host, so the cache is not their cost. It uses an ordinary fork, whose every answer waits for a quorum.

## What it costs

A mailbox that serves a scan takes 512 KiB, where it took 128. One that serves single pages still takes 8.
