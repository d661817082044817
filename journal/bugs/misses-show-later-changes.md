# Open: a fork's misses show which pages its parent changed later

**Seen.** In the cache's index, without I/O. A fork's version of a page is evicted once later forks have read four newer ones, so code
that times its reads can tell that this page has changed. What was written makes no difference, even if it is what the fork has.

**Cause.** Forks at different LSNs share the pages that did not change between them.

**Fix.** None, and no code was written. Keeping a running fork's versions would not be enough: a page that a later fork has fetched is
a hit for an earlier one exactly if it did not change in between. So any cache that is shared across LSNs gives this away, the page
servers' too. To close it, no cache could be shared, or every read would have to take as long as the slowest.

**Against the promises.** None is broken. No later write appears in the fork, and it reads no page beyond its fork point or of another tenant: it learns only
which blocks were touched. The same holds for [the catalog blocks that other tenants read](../read-profiles.md#the-cost). A profile for each tenant would hide those,
at the price of the prefetch for a tenant's first fork on a host; it was not built.

**Tests.** `a_forks_hits_tell_nothing_of_what_its_parent_wrote_later` passes.
`a_forks_hits_tell_nothing_of_where_its_parent_wrote_later` is expected to fail.
