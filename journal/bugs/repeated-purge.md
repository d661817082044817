# The repeat of a purge destroyed the name's next tenant

**Showed** when the purge of a deleted tenant failed half way, a new tenant took the name, and the client repeated its
request under the same key.

**Cause.** The receipt was written after the whole purge, in a transaction of its own. Branches had the same gap.

**Fix.** The transaction that marks the tenant, or removes the branch, writes the receipt. Where more share a name than
fit one transaction, the last one writes it; until then the request counts as not yet made. It costs nothing.

**Tests.** `the_repeat_of_a_purge_that_was_cut_short_spares_the_next_tenant`, and `…_branch`.
