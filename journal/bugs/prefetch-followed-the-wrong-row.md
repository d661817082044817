# Prefetching from a leaf followed the wrong row

**The problem.** With [prefetching from B-tree leaves](../index-prefetch.md), a run on a tenant of ten times the host's cache still waited for
about 150 reads. We logged each wait with its relation and block. Some 28 lookups of five rows each waited 57 times for their table, and some five times in a row.

**The cause.** The host took the first entry of the leaf that pointed to the missed block for the one that Postgres was reading. But a block has rows of several
keys, so it mostly prefetched another key's rows. Every test had one row to a page.

**The fix.** The host cannot tell which of those entries is meant, so it follows each, up to 64. Keys that share one block mostly share the others, so few more pages are fetched.

Forty such lookups in `compute/scans` wait 46 times, leaves included, where they waited 95 times. In the benchmark a run's median fell from 155 waits to 126,
and the pages asked for rose from 467 to 506.
