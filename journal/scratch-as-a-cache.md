# The scratch as a primary's cache

## The problem

A compute evicted written pages above 1 GiB, and fetched an evicted page from a page server at every read. So a primary's cache for its own writes was 1 GiB,
whatever disk its host had, and selects on 1.5 GB ran at 0.17 of stock Postgres. After a restart all pages are inherited, and the host's page cache
holds those. But it takes at most half of the disk, and forks share it.

## Where to keep a page that is read back

| Option | Verdict |
|---|---|
| In the host's page cache | That has pages as of a compute's start. It would need entries at moving floors, and to hear of each write |
| In the scratch, as a written page | Evicting it again would cost another comparison with a page server |
| **In the scratch, as a copy over its old entry** | Chosen. Dropping it puts the old entry back, so copies are room that is free at once |

Only a page that is handed to Postgres is kept, and not those read ahead: Postgres may have changed one of those in its buffers. A copy is laid only if the page's
location and its count of writes are as they were before the read. The location alone is not enough, since the page can be written and evicted with the same patch meanwhile.

Inherited pages are copied only by a primary, and only if the page cache has no room for its branch. Copying always would be simpler. But the kernel charges the scratch's cached pages to the
compute's 8 GiB, and those of the page cache to the host, so a database of 50 GB would go from the speed of memory to that of the disk.

Eviction went from the order of writing to the order of use. That leaves pages in use among evicted ones, so a scan's request now skips them, where it used to end at the first.

## Giving room back

- **An idle compute evicted nothing**, since only a read or a write did. The host cannot do it: it takes no lock in a tenant's memory. The background writer now does, inside its sleep.
- **A file that had shrunk grew again.** Free slots were used in order, holes among them, while each rewrite freed a slot that kept its blocks. Holes now have a list of their own, and are used last.
- **The ledger stopped the largest scratch when the disk was full**, which would now be a primary that holds only a cache. So the library reports what it cannot drop. The host believes that while the
  compute keeps to its limit and, once the file system is 95% full, shrinks by 8 MiB at each look.

Two first versions were wrong.

- A fork's limit was what was free, or its fair share. A temporary table of 56% of the disk then failed beside a primary's cache, although it had fitted before. Others' caches now count as free.
- Every compute kept a small target, however full the disk. An unlogged page counts as droppable until it has been offered, so the disk stayed over its budget for good.
  `a_tenant_that_fills_the_hosts_disk_gives_way_to_its_neighbour` showed that. The smallest target now falls to nothing as the disk fills.

## Numbers

`pgbench` at scale 100, which is 1.5 GB, with `--scratch-disk 3GiB --page-cache 512MiB`. Each figure is the waits for a page server in 20,000 selects, from one turn of a debug build.

| | Before | After |
|---|---|---|
| After the load | 16,136 | 0 |
| After a fork has taken 1.6 GB for a while | 16,410 | 13,289 |
| One scan of the table and its index later | 16,583 | 0 |
| After a restart | 33,151 | 33,040 |
| One scan later | 17,183 | 32 |

The first row is the gain of the larger target by itself, the third that of keeping evicted pages, and the last that of keeping inherited ones.
The idle primary gave room back at 140 MB/s, and the fork's table took 3.7 s to write, against 4.4 s before.

A page costs 49 bytes of memory while it is in the scratch, where it cost 41. So a target is also limited by a quarter of `--compute-memory`.

With a write over a copy dropped, by hand, the fuzzer failed in 4 s. Its profile `small-scratch` is new, because in the others the scratch is smaller than shared buffers, and no copy is read twice.
The fuzzer cannot reach the race between a read and a write, since Postgres locks the buffer. `copies-hide-writes` plants that in a unit test.

## The floor

Evictions used to raise the floor all the time. It also rises every `--floor-age`, two minutes by default, and page servers follow a writer from then on, or from 256 MiB of WAL.
So a lease holds back at most two minutes more of history. Acceptors trim by uploads, and a fail-over waits for ingest; neither depends on the floor. This was read in the code, and not measured.

## What is left

- A restart loses the scratch, so the pages that the last compute wrote are fetched once more.
- A written page is compared only when it must go. So room comes back at the speed of page servers, and not at all while they are down.
  By the ledger's rules, others' fair shares can then take the file system past 95%, and the primary is stopped as one that fails to shrink. Nobody has run that.
- A fork gets the same target as a primary, but copies no inherited page.
- The page cache takes half of what the scratches leave. By calculation, primaries that fill their share lower it from about 45% of the disk to 25%.
