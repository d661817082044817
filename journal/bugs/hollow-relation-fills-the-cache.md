# A relation of absent pages filled the host's cache with zeros

**Seen.** A table whose WAL had only its 25,000th page put 26,935 pages in its host's cache. One forged record can name the four
billionth, and crowd out other tenants' pages without storing anything.

**Cause.** [A fill skips erasures](truncated-status-fills-the-cache.md), but believes a relation's length, and a list of changes
that was widened.

**Fix.** A fill keeps no absent page of a batch that is mostly such pages, and a pass ends after 32 of those batches.

**Tests.** `a_fill_keeps_no_run_of_pages_that_were_never_written`.

**Cost.** Behind 32 MiB of holes, as in a large hash index that has just grown, pages are read on demand.
