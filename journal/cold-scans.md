# Cold scans

A scan on a new compute took 5.5 times as long as on a restarted stock Postgres, and the goal is 1.5.
**It is still missed.** All figures are from one 8-core VM that held the whole cluster. It drifted
by half within an hour (the stock scan took 127 ms, and later 200), so compare only within a table.

## Where the time goes

One table of 766 MB, frozen, scanned by three Postgres processes. Before this work the scan took
690 ms, and 390 ms when the host had every page, against stock's 127. Processor time for each page
that the host lacks, from a profile taken midway, when the scan took 900 ms:

| Where | µs | Of which |
|---|---|---|
| Page server | 23 | LZ4 3.5, copies 2.2; replay, sending and waking are most of the rest |
| Host | 13 | receiving, copying, and writing into the mount |
| The kernel's cache of the mount | 7 | it has only 4 KiB pages, added and removed one by one |
| Postgres | 6 | stock took 4 in all, when the machine was faster |

At 1.5 times stock, all eight cores together have 16 to 26 µs for a page. No one part is the cost.
And the scan gets only five or six of them: in one scan our threads waited 2.8 s for a processor and
ran for 3.8 s, while 43% of the machine was idle. This VM's kernel packs threads onto few processors.

A cache that grows is worse. Memory that the VM has freed is taken back by its host, and the first
scan of a benchmark took 2.1 s both times, which we put down to that.

## What was tried

Milliseconds for a scan that the host lacks, and for two that it has, in two rounds. The patch's
options were on, unless the line says otherwise.

| Design | Not on the host | On the host |
|---|---|---|
| The kernel reads 4 MiB ahead, as before | 820, 755 | 482, 381, 376, 386 |
| The host leads by 12 MiB, and has the kernel forget behind | 777, 868 | 371, 374, 370, 356 |
| The same, without forgetting | 748, 757 | 265, 342, 275, 262 |
| without fetching the pages that are left out | 781, 872 | 327, 359, 367, 350 |
| with one thread to instruct the kernel, not three | 848, 776 | 509, 482, 456, 444 |
| leading by 6 MiB | 793, 809 | 381, 370, 365, 366 |
| leading by 24 MiB, in strides of 4 | 844, 814 | 339, 329, 349, 324 |
| with requests of 1 MiB, not 256 KiB | 655, 689 | 345, 382, 358, 344 |

**We kept leading, by 16 MiB, with requests of 1 MiB, and forgetting.** A trace had shown 725 of
1,600 read-aheads to be ones that a worker waited for: parallel workers break the kernel's guess.
Forgetting costs a quarter of a warm scan, and a second scan on that compute reads again. It buys the
worst case: in `silt bench cold` two scans took 2,157 and 677 ms without all this, and 746 and 770
with it, while stock took 151 and 123, and 192 and 202.

What lost:

- **Keeping a large scan out of the host's cache** until it is made again
  ([the patch](cold-scans.patch), against `d7dffbb`). The second scans, which filled the cache, took
  711 to 938 ms (and once 1,822), about as long as the first. So it only made two scans cold instead of one.
- **Pinning each server thread to a processor.** For the page server it changed nothing (759, 729,
  783 against 1,348, 722, 725), and for the host too it was worse (1,037, 1,521, 1,506).

Also kept, though together they did not show in a scan's time (685 and 712 ms, after 690 and 727):
the keys of a batch descend through the layers together, local blocks are read without a second
walk, and long answers are encoded outside the lock and take three connections. We had expected one
connection to be the limit.

Not built: images in place of a bulk load's records. A copied page is a few records, not sixty, and
storing it twice would save part of the page server's share at most.

## Confirming a page without reading it

To confirm the host's copy, a page server used to find its version, and so to load its block. Now the
host also says up to where the copy was last seen to be current, and only later memtables and runs
are searched. That made it possible for a page server to keep nothing of what a host reads for the
first time.

There is a trap. Cleanup drops an erasure along with the versions that it hid, so "nothing since" is
evidence only while that position is kept. The model test now offers copies from positions that are
long gone.

## Hints

The log does not carry the bit that says a row's transaction committed. So a fork's index build, or
its lookups by key, dirtied every page that was not frozen. On an all-visible page the writer had
that bit on every row, so the host sets it as it hands the page over. Doing it in replay would also
cover pages that were changed later, but replay is held against stock recovery byte for byte, and
Postgres prunes most such pages anyway.

`pr-run --runs 130 --rate 12000 --tenants 3`, once each with one seed, had an excess of 109 ms at the
median, 313 at the p90 and 421 at the p99 before all of the above, and 99, 196 and 483 after.

## Larger tenants

With a largest tenant of 900 MB (`pr-run --runs 40 --largest 300000`, one seed), the worst excess was
2.2 s, and 3.0 s under the profiler. We suspected caches of 1 GiB for 2.4 GB of tenants, but with
4 GiB on the host and on page servers it was 2.1 s, so their defaults stay. The five slowest runs
came in a row: a rewrite and an index build, of 2 to 3 s each, and three small runs whose tests took
1.4 to 2.2 s beside them. The profile of the whole is flat: Postgres has a third of the busy time,
the servers' request threads a quarter, and no function more than 4%. So the excess still grows with
size, and we did not find one cause.

## Selects by key

5,000 uniform selects on that table, in ms each, twice. With every page in the kernel they take 0.12.

| A region is read whole | |
|---|---|
| never | 0.54, 0.58 |
| never, and idle processors are kept spinning | 0.45, 0.43 |
| at its second miss | 0.43, 0.41 |
| at its first | 0.35, 0.35 |

A miss wakes four threads in turn, and spinning shows what sleeping processors add: about a quarter
of the misses' cost. Avoiding misses gains more, so a region is now read at its first miss in files
where second misses are common.

## Stored bytes

The main job stores 3.5 bytes for each live one because it keeps all history: its busiest primary
adds about 1.5 MB a second, to databases of a few hundred in all. A short run had stored half as
much again as the baseline. We could not repeat that: the same command and seed gave 1.06 on the
baseline and 0.98 on `b522c52`. But each upload of the busiest tenant had grown from about 14.5 to
16 MB, and blocks had been halved in between. Images of one page compress against each other only
within a block. So a block now grows to 64 KiB before it parts one key's versions, which took a short
run from 0.81 to 0.70.

## The result

`silt bench cold` on `28d9033`, three times; the reports are in
[`storage.jsonl`](results/storage.jsonl). Both goals are missed.

| | Silt, ms | Over stock | Goal | On `96bf42d`, another machine |
|---|---|---|---|---|
| The scan | 574, 511, 516 | 4.6, 4.1, 4.7 | 1.5 | 5.5 |
| A select | 0.36, 0.36, 0.38 | 2.1, 2.1, 2.2 | 2 | 2.9 |

None of the nine scans took over 660 ms.

Leading had a cost that we saw only then. With more reads of cold layers under way, a page server
started some 200 threads to wait for files, and the allocator keeps memory for each. `silt bench
large` took it to 1,509 MiB of its 1,280. With 24 such threads, on `a6d0b40`, it peaked at 1,156; a
build just before that reached 1,219, and with the default caches 2,040 of 2,048. The margin is thin.

It was worse than thin. A scan needs up to 1 GiB beside the cache, not the 512 MiB that the limit
allows for, and had fitted only because no memtable was full at the time. Raising the limit would
have changed nothing, and a smaller cache would cost every read. So a page server now looks at its
resident memory five times a second, and shrinks its cache as it uses up the last quarter of the limit.

`large --size 4GiB` on one page server with `--unflushed-memory 64MiB`, which makes the limit
1,600 MiB, took 2,055 and 2,085 MiB before, and 1,541 and 1,543 after. The runs alternated, in memory,
on 24 cores at a load near 100, so their scans (389 and 796 MiB/s before, 559 and 487 after) say
nothing of the cost. With the defaults and 10 GiB, one run each took 1,732 and 1,671 of 2,048.
