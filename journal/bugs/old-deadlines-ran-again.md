# An old catalog's deadlines destroyed branches

**Seen** by reading. After a backup of the catalog, a branch is protected or loses its time to live, or a branch or tenant is undeleted. It takes
commits. The catalog is lost and the backup accepted. The old deadline comes, perhaps within seconds, and all is destroyed.

**Cause.** The backup's deadlines were believed, though the lost catalog may have lifted any of them.

**Fix.** Accepting an old catalog lifts every time to live, and puts off by a century every purge that has not begun.

**Tests.** `an_old_catalog_expires_no_branch_whose_time_to_live_was_lifted`, `an_old_catalog_purges_no_branch_that_may_have_been_undeleted`,
`an_old_catalog_purges_no_tenant_that_may_have_been_undeleted`.

**Cost.** The backup's forks and deleted branches stay, and count against limits, until somebody deletes or purges them.
