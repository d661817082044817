# Parallel scans read nothing ahead

**The fault.** An index build on a tenant of 67 MB waited for page servers 5,355 times, and took 7.3 s. Postgres deals a table to
parallel workers in about 2,048 chunks, so on a table of tens of megabytes each worker reads one to four blocks and then skips. The library
ended a scan at any skip that followed fewer than eight consecutive blocks. Background fills hid this until a trial made them smaller.

**The fix.** A scan goes on while the process has skipped at most eight blocks for each that it has read, plus 32.
A worker asks the host only for the rest of its own chunk, so that each page is copied about once.
In the library's test, two workers that take turns of one block over 8,192 missed 8,192 times, and now miss at most 16 times.

**Not built.** A fixed allowance for each skip fails when one worker is descheduled and the others run ahead. Detecting scans in the
host would see all workers at once, but costs a lookup under a lock for every cached read.

**The roofline.** The lead grows to 16 MiB, which covers 8 GB/s at a round trip of 2 ms, so the window is not the limit on a network of 25 Gbit/s.
Throughput was not timed. Pages that the compute has evicted are not prefetched, and come 64 to a round trip: 260 MB/s at 2 ms.

**The cost.** Ascending reads of one block in nine or more now count as a scan, and the blocks between them are fetched too.
