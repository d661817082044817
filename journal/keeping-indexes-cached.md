# Keeping a large tenant's indexes in the host's cache

**The problem.** A run on a tenant of ten times the host's cache waited for about 150 reads, and the goal is 75. We logged each wait with its relation and
kind of page, under `far.sh bench pr-run --size 320MB --records 2000 --seed 7741` with a cache of 32 MiB.

| Waits in a mean run | | Why |
|---|---|---|
| Rows of one key, on five pages | 59 | [A fault in prefetching](bugs/prefetch-followed-the-wrong-row.md). There are 28 such lookups |
| Rows of the other large table, most by unique key | 48 | Each statement asks for another random row |
| Leaves of three large indexes | 40 | They need 35% of the cache. A fill gave them an eighth, and they were evicted before table pages that had been read once |
| Catalogs and small tables | 22 | First runs on a host, and changed pages that the fill did not bring |

A miss took 2.35 to 2.4 ms at the median, with a measured round trip of 2.1 to 2.3 ms. So only their number is worth cutting.

**The design.** Indexes in use may take half of the cache, and their filled pages are spared as those are that several computes have read. Reads still pay
for the fill, so a tenant adds no more spared pages than it reads. Once a large timeline has spared pages, its fills leave the catalogs out. We inferred that
their unread pages were being evicted and fetched again, out of the same credit.

| Each row adds to the last; 90 runs | Waits, p50 / p90 | Pages filled over pages read |
|---|---|---|
| Before | 155 / 187 | 0.82 |
| Prefetching for every row of the missed block | 126 / 155 | 0.76 |
| Indexes filled and spared | 107 / 151 | 0.86 |
| No refill of catalogs | **94** / 136 | 0.62 |

Each ran once, with one seed, at a load average of about 60 on 32 cores, so times mean nothing. The third ran twice: its other turn gave 108 / 157, and nine of
its runs failed when a host's checks of its links timed out and it was taken out. The worst runs wait about 300 times, as a host's first run does.

**The roofline** is one wait for each lookup in a large table, which is about 72. Most of the rest are leaves that the primary has changed since the last run,
and those were more in the later runs. We have not found why the fill does not replace them all.

**Not built.**

- Fetching a table's pages together with a missed leaf. Only the leaf knows them. A guess needs an index in the table's order, and takes some 33 pages for one row.
- A list of keys for first runs. A small tenant's first run on a fleet of 50 waited 1 to 13 times, since its fill is ahead of Postgres.

**The cost.** Filled index pages can displace pages that were read, other tenants' too. On a warm large timeline, a catalog page that no compute has read lately is a miss,
as are those of a database that none has used. At one filled page for each read, indexes of many gigabytes take thousands of runs to fill.
