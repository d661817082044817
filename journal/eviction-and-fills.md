# The host's cache evicts pages by use, and reads pay for fills

## The problem

Traces of [the fleet](page-cache.md#in-the-customers-shape-it-did-not-move-the-tail) showed two faults.

**The cache emptied itself.** A fill planned a whole tenant and could take the cache to 90%, while from 80% idle timelines were deleted whole.
A 10 GB tenant pushed its neighbours out, was deleted in turn, and began again. Hosts filled 115 GB in ten minutes, and 166 of 299 repeat
runs of sleeping tenants found nothing.

**A fork of the past, a fork of a fork and a reopened branch missed 143 pages** on a tenant that was fully cached, and a fork of the head 2 to 5.
We guessed that entries' ranges of LSNs were too narrow. But an entry already began at its page's last change. A busy tenant's hot
pages differ at nearly every LSN, so each fork needs versions of its own, and a key keeps only four. A fork of the head got them from the fill.
But a timeline had one fill, which only moved forward, so a fork behind it got none.

## Options

Only the last of each table was built.

| Eviction | |
|---|---|
| One file of slots for the host | Deleting a tenant must erase its pages, and a closed index would still own slots in it |
| One clock, and fills take only free room | Once the cache is full of read pages, no new tenant is ever filled |
| Least recently used, with no classes | One scan of a large table flushes every tenant |
| **A time and a class in each entry, separate thresholds for read and filled pages, and holes in each timeline's file** | A closed cache is summed up in 48 groups, and is loaded only to lose pages |

| Fills | |
|---|---|
| Cap each at a sixth of the cache | In a prototype as many runs started empty, and parallel scans, which were not read ahead, lost their cover |
| Credit for the whole host | One large tenant would spend what a small one's first run needs |
| Keep passes over what has changed, and add one backwards | Needs the lists of changes back to the fork's LSN, and never replaces what was evicted |
| **A fill for each compute, which looks its pages up; credit for each timeline** | No record of earlier passes. A start makes at most about 70,000 lookups, in the background |

The separate queue of superseded versions is gone. They age as other pages do, so one that an old fork reads stays.

The first version sampled ages and evicted from the start of the hash table each time. The start then looked young, so the cutoff was
late, and evictions never reached the table's end: 754 pages of a 4,096-page cache outlived a scan of three times its size. Each walk now begins at a random cell.

## What it gained

`silt bench pr-run --seed 77` on one overloaded machine with debug builds, once each. Every answer was right. Only the counts mean
anything. They are for each run, and include the primaries' reads.

| | Pages asked of page servers | Calls | Pages filled | Pages that Postgres read |
|---|---|---|---|---|
| Three busy tenants that fit; 27 of 80 runs behind the head. Before | 138 | 103 | 535 | 2,762 |
| After | **5** | 4 | 725 | 2,818 |
| 30 tenants, the largest of 600 MB, and a cache of 200 MiB. Before | 458 | 272 | 162 | 926 |
| After | 403 | 227 | 916 | 924 |

The second gain is small, and there the new code fills more than the old. Presumably the eight primaries kept the old caches in use and full, so
that nothing was deleted or filled. A cache so small fills only 25 MiB of a tenant, and fills spent all their credit. The full fleet has not been run again.

In `compute/fills`, a small tenant's second run beside one of three times the cache missed 450 pages, and now misses under 40.

## What it costs

- An entry takes 80 bytes, where it took 64, and a hit writes to it.
- Pages that were read can have only 80% of the cache.
- The first scan of a large table always comes from page servers.
- A timeline gets its advance again when its cache is reopened or has lost all pages. So a host that sees only first runs can fill more than is read.
- Until a cache that an earlier run of the host left is loaded, all its pages count as read once.
- Superseded versions stay until the room is needed, so a cache with room to spare takes more disk.
- A fork is filled with pages that later forks have read, which adds a little to [what its misses show](bugs/misses-show-later-changes.md).
