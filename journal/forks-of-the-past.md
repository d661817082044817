# A fork of the past finds its point side by side

**The problem.** With far round trips a fork at an LSN [took about 55 ms longer](from-fork-to-first-answer.md) than one of the head, before its commit.
It asked one thing after another: whether the LSN is saved, which page server to ask, where the record ends, whether that is uploaded, who wrote it, and when.
The time needs a listing in S3 and had 20 ms of patience. So at 20 ms from S3 the fork waited that long, and never got one.

**The change.** The page server's name is read beside the check that the LSN is saved. The proof for a rescue is sought for the LSN as it was given, since most are ends of records.
It is sought again if the record ends elsewhere, or if none was found in time. The time is looked up beside all this, for 10 ms.

| Round trips in series | Quorum | Catalog | S3 | Node |
|---|---|---|---|---|
| A fork of the head | 2 | 4 | 0 | 0 |
| Of the past, before | 3 | 8 | 2 | 2 |
| After | 2 | 5 | 0 | 1 |

The last row's lookup of the time was given up, on a loaded machine. **The gain was counted, not timed.** At 2.5 ms for a round trip and 5 for a catalog read,
we expect 10 ms where a fork of the head takes 2.5. The roofline is one call to a page server.

| Considered | Why not |
|---|---|
| Guessing the row of uploads | It changes often on a busy timeline, and a wrong guess repeats the whole fork |
| A remembered page server | One that no longer owns the shard would open it from S3 to answer |
| Filling in the time afterwards | A second commit for each fork, which would spoil the guessed rows of its drop |

**The cost.** A branch whose time is not found shows that of its creation. With a distant S3 that was already always so. It now also happens when the lookup takes 10 to 20 ms.

## Their misses

Forks of the past [looked like the worst class](read-profiles.md). But the benchmark draws them only on busy tenants, so they must be held against those: 395 ms against 326, of which the fork explains about 55.

We guessed that they also spend the credit of fills on old versions, and so starve the indexes. We logged each single-page fetch and each fill on the largest tenant, under
`far.sh bench pr-run --size 320MB --records 8000 --seed 5519 --runs 90` with a cache of 32 MiB, once as it is and once with unlimited credit.

| Single pages fetched for a median run | Head | Past | Pages filled over pages read |
|---|---|---|---|
| As it is | 233 | 255 | 1.01 |
| Unlimited credit | 237 | 236 | 1.08 |

*Past* is any fork behind what its cache knew. More credit gained little or nothing, so we left it. About four fifths of those pages were of tables.
Some 30 were changed leaves of two indexes, of which the cache had another version.

**This trace says little about an idle machine.** It was a debug build at a load average above 100 on 32 cores. The primary missed its rate, and the slowest runs took over 14 s, so many overlapped.
Runs whose fills fetched 1,000 pages of relations in use missed no fewer index pages than others. Two causes remain to be tested:

- A later fork marks the versions that it supersedes for early eviction, even if a running fork has just filled them.
- A fill skips the large indexes while another is at them, though that one reads at another LSN.
