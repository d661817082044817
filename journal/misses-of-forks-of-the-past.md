# Forks of the past miss about as much as forks of the head

Forks of the past [looked like the worst class](read-profiles.md). But the benchmark draws them only on busy tenants, so they must be held against those: 395 ms against 326, of which [the fork itself](forks-at-an-lsn.md) explained about 55.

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

**Built and dropped.** Making the fork's look-ups side by side took it from 15 round trips to 8 in a test, without asking acceptors for the record's end.
[Asking them](forks-at-an-lsn.md) takes 6. For trimmed WAL the look-ups are still in series, and read the row of uploads three times.
