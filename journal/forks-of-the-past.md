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
