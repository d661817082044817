# A page cache that is read without asking

Computes no longer read the cache themselves: [that let a fork see its parent's later writes](bugs/fork-read-later-writes.md).

## The problem

A pull-request run reads some 1,500 pages, each only after the last. In 0.1 the host kept copies in
memory, but used one only when a page server had confirmed it. So every page cost a wake-up and a
round trip, and three prefetchers guessed in order to hide that. On a tenant of 4 GB a run asked for 25
times the pages that Postgres read. At 2 ms a round trip, 500 misses are a second whatever else is done.
The pages have to be on the host, and known to be right, before Postgres asks.

## How to know that a copy is right

| Option | Why not, or why |
|---|---|
| Confirm each page, as 0.1 did | a round trip for each hit |
| Confirm each 512 KiB on first touch | a prototype lost 40% on selects at 200 µs; random keys touch each once |
| Build an index for each compute at its start | the start would grow with the cache |
| **Ranges of LSNs, and one list of changes at each start** | a start costs what has changed, and a hit nothing |

Only the last was built in full. [The internals](../docs/internals/page-cache.md) have its rule. Three
choices made it small:

- **An entry is a fact that stays true.** It names a checksum, not the contents of a slot. The first
  sketch had the reader look at the entry again after its read. With a CRC-64 that is not needed, and
  neither is any flush: a reused slot, a truncated file, a flipped bit and an index that was saved a
  minute before a crash are all the same thing, a miss.
- **The reader never sees K.** It gets the cache only after K has passed its LSN, so it cannot race with K.
- **The index is in sealed memory, not in a file.** A lost write to an index on disk could reopen a closed
  entry, and no checksum would tell. The price is 84 to 168 bytes of memory for each cached page.

A layer's directory has keys but no LSNs. Taking all keys of a run that straddles K would outdate a whole
memtable's pages again after each flush, and a whole merged run's after a sleep. So page servers read
the blocks of such a run, up to 256 MiB. The cheaper answer was not measured against it.

## What is fetched

Nothing is guessed from what earlier runs read. A scan is prefetched, Postgres's hints are followed, and
a fill takes the rest in bulk. The host cannot hear of hits, so a full cache evicts at random.

All figures are from a 32-core machine with a load average near 90 from other work. **Trust the counts, and
not the times.** One run of `silt bench pr-run --size 4GB --runs 100`, with a primary at
19,300 records a second, and every answer checked:

| For each run | |
|---|---|
| Pages that Postgres read | 1,523 |
| Pages asked of page servers | 149, which is 0.10 of those (0.1: 25) |
| Calls to page servers | 139 |
| Pages filled in the background | 1,727, or 2,700 a second |
| The primary's commit p99, with runs over without | 1.08 |

The 4.5 GB were on the host before the first run. The 149 are a difference that includes noise from the
primary's own reads; the host's counters gave about 90. They are presumably pages that the primary had
changed since the last fork, and that Postgres wanted before the fill had them. At 2 ms each they would take
most of the goal of 250 ms. The next step is for a host to follow a busy timeline between forks. That needs
credentials that reach beyond a fork, which a compute's do not.

The p99 of excess in that run was 3.7 s, with forks at a sixth of the weight of all that other work. For the
same reason `silt bench cold --size 400MB` gave 1.7 times stock for selects and 2.3 for scans with the
pages on the host, and 5.9 and 2.2 without. The backend's own processor time depends less on load. For a
scan of 400 MB on a new fork, in turn with a restarted stock Postgres:

| ms of processor | First fork | Later forks |
|---|---|---|
| Silt | 331 | 279, 204, 192, 279 |
| Stock | 244 | 212, 224, 231, 220 |

## What went wrong

- The test of a restart passed while the host was being killed before it saved its index. The fill was
  quick enough to hide the loss. The tests now count filled pages too.
- The four connections that a client was meant to have to each page server were one, because the dialer
  shares them. A miss would have queued behind a fill's megabytes.
- Tests of page servers took a new compute for one that reads from them. Most went on passing, with
  less to show. They now run with `--page-cache 0`.

## In the customer's shape it did not move the tail

On one machine, where the cache holds the tenant, the p99 of excess at 4 GB fell tenfold. With
[the fleet](performance-of-earlier-commits.md#with-the-library-and-the-page-cache), 23 GB over three hosts with 4 GiB of cache
each, the median fell from 490–630 to 130–430 ms and the p99 stayed at about 4 s. Background fills fetched 8 to 15
pages for each one that Postgres read, and a run's processor time and network bytes rose. That is the mistake of the
old prefetchers again: a design was tuned where everything fits, and only then measured where it does not.

We have not profiled it. The suspects, in order: fills of tenants that do not fit evict each other; the cache does
not follow a busy primary between forks; and a miss still costs one round trip for each page.
