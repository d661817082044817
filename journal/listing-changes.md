# A list of changes that holds up no start

A compute is served from its host's [page cache](page-cache.md) only once a page server has listed the keys that changed since the host last looked.

**The problem.** That list was as exact as 512 directories and 256 MiB of decompressed blocks could make it, and each compute made its own call.

| Seen on `0a3459b5` | |
|---|---|
| Beside a primary at 20,000 records a second | 13 of 183 starts waited over 100 ms for their first page, and up to 429 |
| After 64 GiB of writes | every fork waited 500 ms, ran without a cache, and cancelled the call on leaving. Medians were 607 to 772 ms, not 44, with 1 to 2 core-seconds of page server each |

## The page server's side

A list may have keys too many, and each such key costs at most one page fetched again, mostly in the background.

| Option | |
|---|---|
| Decompress at most 1 MiB, and change nothing else | In a prototype no start waited over 68 ms, and fills grew by 13%. But 512 directories hold up to 16 million keys |
| Answer "every key" beyond some size | A bulk load into one table would empty the cache of all others, though its layers' bounds say just what it wrote |
| Keep each key's newest LSN in the directory | Exact without any block, but a change of format, and the keys are still too many |
| **Get coarser in steps** | Blocks for 4 MiB, then 32 directories or 131,072 keys, then layers' bounds, then every key |

The 4 MiB are a guess between the prototype's and what small tenants need: a layer under that size still gives an exact list.
Memtables had no bound at all, which we had overlooked: one of 64 MiB can hold half a million keys, in no order.

| Requests to object storage, with empty caches | Before | After |
|---|---|---|
| A bulk write of over 1,000 layers; the list is the same | 514 | under 50 |
| 20 changed pages in a layer of 8 MB | 503 | under 20 |

**Cost.** The second list now has all 1,000 keys of its layer. A rescue compares a tail of WAL from before fingerprints by such a list,
and gives up at 8,192 keys, so it will more often keep such a tail as a branch of its own.

## The host's side

Only a compute's token can ask, and only up to its own LSN. So the host cannot simply make the call itself.

| Option | |
|---|---|
| Spawn each compute's call | It outlives the compute, but a burst repeats the same work |
| A lock, taken in order of arrival | Forks of a busy primary have ascending LSNs, so the last of 48 would wait for 48 calls |
| **The waiter with the highest LSN goes next** | Each waits for at most two calls |

A call whose compute has ended gets no new routes, so it is dropped five seconds later, and cannot block the line for a read's two minutes.

We kept the 500 ms that a compute waits for its cache. What can still take that long is ingest, for which its reads would wait too.
