# An old catalog deleted what only a newer one knew

**Found by** a model's outside test of the operator's tools, and a model's review of the code.

**Problem.** Under an accepted old catalog, an import's lease expired and took the image of the tenant that it had become. Cleanup dropped the base of a later fork.
When the newer snapshot was put back, neither could be read.

**Cause.** Only four kinds of deadline were lifted. All else that deletes went by the old rows.

**Fix.** Accepting a loss [holds deletions](../distrusting-a-restored-catalog.md) until `silt catalog release`.

**Cost.** Space is not freed meanwhile. Each reclaim and cleanup reads a row or two more.

**Tests.** `an_accepted_catalog_keeps_what_a_newer_one_needs_until_it_is_released`, `an_old_catalog_keeps_the_image_of_an_import_that_has_become_a_tenant`
